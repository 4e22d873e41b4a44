#!/usr/bin/env python3
"""Early students look in at a seminar's reserves, while a crowd fills the campus. CONTROL=1 has no early students."""
import time

from crowd import fill, watching
from kit import CONTROL, Campus, main

BOOKED = 5
INPUT = "lavfi:testsrc=size=160x90:rate=30"


def body(folder):
    campus = Campus(folder, {"relay": "max_viewers = 20"}, relay=5)
    seminar = campus.book("seminar", input=INPUT, max_mbps=0.2, class_size=BOOKED)
    talk = campus.book("talk", input=INPUT, max_mbps=0.2, class_size=40)
    campus.until_live(seminar), campus.until_live(talk)
    plan = campus.api(f"/lectures/{seminar['id']}")["plan"]
    assert len(plan["reserves"]) == 2, plan
    for reserve in [] if CONTROL else plan["reserves"]:
        campus.seat(f"relay-{reserve}", seminar["ticket"], "seminar", seconds=3)
    began = time.time()
    time.sleep(10)
    relays = range(1, 6)
    crowd = fill(campus, talk, relays)
    time.sleep(max(0, began + 75 - time.time()))
    crowd += fill(campus, talk, relays)
    seated = fill(campus, seminar, relays, BOOKED, rounds=6)
    return len(seated) == BOOKED, (f"expected a seat for all {BOOKED} booked students; {len(seated)} have one, "
                                   f"and the crowd has {watching(crowd)} of 100")


main(body)
