#!/usr/bin/env python3
"""A hall's presenter stays on after `lecture end`. For 8 s nothing reaches their host, though it is still heard.

CONTROL=1 cuts both ways.
"""
import time

from places import CONTROL, main, strike
from stays import stay_on


def body(folder):
    hall, _ = stay_on(folder, "relay")
    strike(hall, "cut" if CONTROL else "in", 8)
    time.sleep(10)
    came = hall.shown(hall.ticket, "lecture")
    return came.startswith("nothing"), f"expected nothing; a student of the next class is shown {came}"


main(body)
