#!/usr/bin/env python3
"""A campus of 0.6.0, whose program FORMER names, is upgraded while a lecture's recording is off for a break.

CONTROL=1 upgrades it just before the break.
"""
import os
import time

from kit import CONTROL, HOLDFAST, PICTURE, Campus, frames_in, main, stop, until


def upgrade(campus):
    campus.program = HOLDFAST
    stop(campus.control)
    campus.start_control()
    for number in (1, 2, 3):
        stop(campus.relays[number])
        campus.relay(number)
        campus.until_up(f"relay-{number}")
    for number in (1, 2):
        stop(campus.recorders[number])
        campus.start_recorders([number])


def play(campus):
    campus.program = os.environ["FORMER"]
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("law", "--record", "--input", PICTURE)
    link = campus.ticket("--stream", "law")
    campus.grow(1, lecture, 20)
    first = frames_in(campus.disk(1) / lecture)
    if CONTROL:
        upgrade(campus)
    campus.book("law", "--no-record")
    time.sleep(3)
    if not CONTROL:
        upgrade(campus)
    campus.book("law", "--record")
    time.sleep(10)
    campus.do("lecture", "end", lecture)
    until("the copies", lambda: all(campus.whole(number, link, lecture) for number in (1, 2)))
    kept = [len(first & frames_in(campus.disk(number) / lecture)) for number in (1, 2)]
    return min(kept) == len(first), (f"expected both recorders to keep the {len(first)} frames from before the break; "
                                     f"they have {kept}, and the list says '{campus.row(lecture)}'")


main(Campus, play)
