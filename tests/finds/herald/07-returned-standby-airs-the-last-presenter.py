#!/usr/bin/env python3
"""The standby is down at `lecture end`. The presenter stays on, and calls again after an outage. Then it is back.

CONTROL=1 leaves the outage out.
"""
import time

from places import CONTROL, Hall, main, strike, until
from tape import send


def body(folder):
    hall = Hall(folder)
    send(hall, [hall.url], colour="blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    time.sleep(4)
    hall.hosts["encoder-2"].stop()
    time.sleep(3)
    assert "has ended" in hall.command("lecture", "end")[1]
    time.sleep(4)
    strike(hall, "wait" if CONTROL else "cut", 7)
    time.sleep(10)
    assert "has not begun" in hall.command("lecture", "list")[1]
    hall.hosts["encoder-2"].start()
    time.sleep(12)
    came = hall.shown(hall.ticket, "lecture")
    return came.startswith("nothing"), f"expected nothing; a student of the next class is shown {came}"


main(body)
