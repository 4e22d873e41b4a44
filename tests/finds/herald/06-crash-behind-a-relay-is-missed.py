#!/usr/bin/env python3
"""After `lecture end`, the program of a presenter with an SRT latency of 1 s is killed. The next has the same desk.

CONTROL=1 calls a lone encoder, with no relay between.
"""
import time

from places import CONTROL, Hall, Sender, main, until


def body(folder):
    hall = Hall(folder, encoder=1 if CONTROL else 2)
    url = hall.url + "&latency=1000000"
    stayer = Sender(hall, "first", url, "blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    time.sleep(3)
    hall.output("lecture", "end")
    time.sleep(4)
    stayer.is_on = False
    stayer.process.kill()
    time.sleep(10)
    Sender(hall, "first", url, "red")
    time.sleep(15)
    came = hall.shown(hall.ticket, "lecture")
    return came == "red", f"expected the next presenter (red); a student is shown {came}"


main(body)
