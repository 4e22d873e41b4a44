#!/usr/bin/env python3
"""A hall's two outputs, at two addresses, stay on after `lecture end`. After an outage the first calls again first.

CONTROL=1 sends both from one address.
"""
import time

from places import CONTROL, Hall, Sender, main, until


def body(folder):
    hall = Hall(folder, encoder=1)
    Sender(hall, "first", hall.url, "blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    backup = f"{hall.url}&streamid=backup-of-{hall.addresses['first']}"
    Sender(hall, "first" if CONTROL else "second", backup, "blue")
    time.sleep(5)
    hall.output("lecture", "end")
    time.sleep(4)
    assert "has not begun" in hall.output("lecture", "list")
    with hall.cut("second"):
        with hall.cut("first"):
            time.sleep(7)
        time.sleep(4)
    time.sleep(6)
    came = hall.shown(hall.ticket, "lecture")
    return came.startswith("nothing"), f"expected nothing; a student of the next class is shown {came}"


main(body)
