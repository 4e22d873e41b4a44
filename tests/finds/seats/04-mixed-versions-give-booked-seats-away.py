#!/usr/bin/env python3
"""One relay of three is still of 0.6.0, whose program is the second argument. CONTROL=1 upgrades that one too."""
import sys
import time
from pathlib import Path

from crowd import fill, watching
from kit import CONTROL, Campus, main

BOOKED = 18
INPUT = "lavfi:testsrc=size=160x90:rate=30"


def body(folder):
    campus = Campus(folder, {"relay": "max_viewers = 20"}, relay=3)
    if not CONTROL:
        new, campus.program = campus.program, Path(sys.argv[2]).resolve()
        campus.hosts["relay-3"].restart()
        campus.program = new
    booked = campus.book("class", input=INPUT, max_mbps=0.2, class_size=BOOKED)
    talk = campus.book("talk", input=INPUT, max_mbps=0.2, class_size=10)
    campus.until_live(booked), campus.until_live(talk)
    time.sleep(5)
    crowd = fill(campus, talk, [1, 2], rounds=6) + fill(campus, talk, [3])
    seated = fill(campus, booked, [1, 2, 3], BOOKED, rounds=6)
    return len(seated) == BOOKED, (f"expected a seat for all {BOOKED} booked students; {len(seated)} have one, "
                                   f"and the crowd has {watching(crowd)} of 60")


main(body)
