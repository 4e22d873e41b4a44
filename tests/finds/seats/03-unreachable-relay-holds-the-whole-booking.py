#!/usr/bin/env python3
"""Students cannot reach one relay of four, and a crowd comes before a booked class. CONTROL=1 has no cut."""
import contextlib
import time

from crowd import fill, watching
from kit import CLIENTS, CONTROL, Campus, main

BOOKED = 20
INPUT = "lavfi:testsrc=size=160x90:rate=30"


def body(folder):
    campus = Campus(folder, {"relay": "max_viewers = 20"}, relay=4)
    booked = campus.book("class", input=INPUT, max_mbps=0.2, class_size=BOOKED)
    talk = campus.book("talk", input=INPUT, max_mbps=0.2, class_size=20)
    campus.until_live(booked), campus.until_live(talk)
    with contextlib.nullcontext() if CONTROL else campus.cut("relay-4", [CLIENTS]):
        relays = [1, 2, 3, 4] if CONTROL else [1, 2, 3]
        time.sleep(5)
        crowd = fill(campus, talk, relays, rounds=8)
        seated = fill(campus, booked, relays, BOOKED, rounds=6)
        return len(seated) >= 15, (f"expected seats for at least 15 of {BOOKED} booked students, the part of three "
                                   f"relays; {len(seated)} have one, and a talk that booked 20 has {watching(crowd)}")


main(body)
