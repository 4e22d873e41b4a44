#!/usr/bin/env python3
"""Recorder 1 has the only copy of a recording, and dies while it is named for an open lecture. It is retired 35 s on.

CONTROL=1 ends that lecture before the retirement.
"""
import signal
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1,))
    lecture, link = campus.record("physics", 2)
    other = campus.book("chemistry", "--record", "--input", kit.PICTURE)
    campus.grow(1, other, 1)
    kit.stop(campus.recorders[1], signal.SIGKILL)
    campus.start_recorders((2,))
    time.sleep(35)
    if kit.CONTROL:
        campus.do("lecture", "end", other)
    code, text = campus.run("host", "retire", "recorder-1")
    played = campus.whole(2, link, lecture)
    return code != 0 or bool(played), (
        f"expected exit 1, and advice to keep its disk; came {code} and {' '.join(text.split())!r}, and recorder 2 "
        f"plays {played} s of the earlier recording")


kit.main(kit.Campus, play)
