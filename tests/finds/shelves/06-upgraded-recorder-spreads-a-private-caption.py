#!/usr/bin/env python3
"""All of a campus but recorder 2, which runs the 0.6.0 that FORMER names, is upgraded when a lecture has pauses.

Recorder 2 is upgraded after them, or with CONTROL=1 before them.
"""
import os
import time

from kit import CONTROL, HOLDFAST, PICTURE, Campus, fetch, main, stop, until


def play(campus):
    def upgrade():
        stop(campus.recorders[2])
        campus.start_recorders([2])

    campus.open()
    campus.program = os.environ["FORMER"]
    campus.start_recorders([2])
    campus.program = HOLDFAST
    campus.start_recorders([1])
    lecture = campus.book("law", "--record", "--input", PICTURE)
    link = campus.ticket("--stream", "law")
    campus.grow(2, lecture, 5)
    if CONTROL:
        upgrade()
    for fraction in (0.6, 0.7, 0.8, 0.85, 0.9, 0.95):  # of the second, in which recording is turned on
        campus.book("law", "--no-record")
        time.sleep(2)
        campus.caption(lecture, "Private.")
        time.sleep(2 + (fraction - time.time()) % 1)
        campus.book("law", "--record")
        time.sleep(3)
    if not CONTROL:
        upgrade()
    time.sleep(6)
    campus.do("lecture", "end", lecture)
    time.sleep(15)
    until("the copies", lambda: all(campus.whole(number, link, lecture) for number in (1, 2)))
    served = [b"Private." in fetch(campus.site(number) + campus.offered(number, link)[0]["url"] + "captions.vtt")[1]
              for number in (1, 2)]
    return not any(served), f"expected no caption from off the record; the two upgraded recorders serve it: {served}"


main(Campus, play)
