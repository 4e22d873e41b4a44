#!/usr/bin/env python3
"""Recorder 1, whose clock is 2 minutes fast, deletes in a pause and stops. Recorder 2 then records the rest alone.

Recorder 1 is back 40 s after the end. CONTROL=1 gives it the right time. AHEAD=seconds sets another error.
"""
import time

import clocks
from kit import upkeep as kit


def play(campus):
    ahead = clocks.offset(120)
    lecture, link = clocks.delete_in_a_pause(campus, ahead)
    kit.stop(campus.recorders[1])
    campus.book("physics", "--input", clocks.BLUE)
    campus.start_recorders((2,))
    campus.book("physics", "--record")
    campus.grow(2, lecture, 15)
    campus.do("lecture", "end", lecture)
    kit.until("its copy", lambda: campus.whole(2, link, lecture))
    before = clocks.colours(campus, campus.disk(2) / lecture)[1]
    time.sleep(40)  # until the relays have let the lecture go
    clocks.start_first(campus, ahead)
    time.sleep(20)
    after = clocks.colours(campus, campus.disk(2) / lecture)[1]
    played = [campus.whole(number, link, lecture) for number in (1, 2)]
    return after.count("B") >= before.count("B") - 1 and all(played), (
        f"expected the blue seconds, which came after the deletion, to stay; recorder 2 had {before!r}, and has "
        f"{after!r} once recorder 1 is back; a student is played {played} s; the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
