#!/usr/bin/env python3
"""One of two recorders is down while a recording's keep_days, here 60 s, run out at the other.

CONTROL=1 brings it back 15 s before they run out.
"""
import time

from kit import CONTROL, Campus, main, stop, until

KEEP = ("--keep-days", 60 / 86400)


def play(campus):
    campus.open()
    campus.start_recorders((1, 2), *KEEP)
    lecture, link = campus.record("physics")
    stop(campus.recorders[2])
    if CONTROL:
        time.sleep(45)
        campus.start_recorders((2,), *KEEP)
    until("the expiry", lambda: not campus.offered(1, link))
    if not CONTROL:
        campus.start_recorders((2,), *KEEP)
    time.sleep(30)
    seconds, row = campus.whole(2, link, lecture), campus.row(lecture)
    return not seconds and not row, (f"expected no recording after one and a half times keep_days; students are "
                                     f"served {seconds} s of it, and the list says '{row}'")


main(Campus, play)
