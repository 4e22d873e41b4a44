#!/usr/bin/env python3
"""Recorder 1, whose clock is 2 minutes slow, deletes in a pause. Recorder 2 is back after the end.

CONTROL=1 gives it the right time. AHEAD=seconds sets another error.
"""
import time

import clocks
from kit import upkeep as kit


def play(campus):
    ahead = clocks.offset(-120)
    lecture, link = clocks.delete_in_a_pause(campus, ahead)
    campus.do("lecture", "end", lecture)
    time.sleep(8)
    campus.start_recorders((2,))
    time.sleep(20)
    frames = [len(kit.frames_in(campus.disk(number) / lecture)) for number in (1, 2)]
    played = [campus.whole(number, link, lecture) for number in (1, 2)]
    return not any(frames + played), (
        f"expected nothing left 20 s after recorder 2 was back; the recorders have {frames} frames, a student is "
        f"played {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
