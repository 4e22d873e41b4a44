#!/usr/bin/env python3
"""A segment of a recording's copy is cut short, as by a restore that was broken off, and its recorder is restarted.

CONTROL=1 removes the segment instead.
"""
import os

from kit import CONTROL, Campus, fetch, main, stop, until, wait


def play(campus):
    campus.open()
    campus.start_recorders([1])
    lecture, link = campus.record("law", 10)
    until("its copy", lambda: "ready" in campus.row(lecture))
    stop(campus.recorders[1])
    for path in (campus.disk(1) / lecture).glob("copy-*/1.m4s"):
        path.unlink() if CONTROL else os.truncate(path, 100)
    campus.start_recorders([1])

    def size():
        return sum(len(fetch(campus.site(1) + each["url"] + "1.m4s")[1]) for each in campus.offered(1, link))

    is_right = wait(lambda: size() > 100, 45)
    return is_right, (f"expected the copy to be made again; students get {size()} bytes of that segment, and the list "
                      f"says '{campus.row(lecture)}'")


main(Campus, play)
