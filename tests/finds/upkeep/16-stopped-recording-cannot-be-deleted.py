#!/usr/bin/env python3
"""A lecture is recorded by mistake. The operator turns that off, and deletes what was kept while the class goes on.

CONTROL=1 ends the lecture first.
"""
import time

from kit import CONTROL, PICTURE, Campus, main, until, wait


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("physics", "--record", "--input", PICTURE)
    link = campus.ticket("--stream", "physics")
    until("the copy", lambda: campus.offered(1, link))
    campus.book("physics", "--no-record")
    if CONTROL:
        campus.do("lecture", "end", lecture)
    time.sleep(10)
    came = campus.run("recording", "delete", lecture)
    is_gone = wait(lambda: not campus.offered(1, link), 5)
    return is_gone, f"expected it to be deleted; came {came}, and the list says '{campus.row(lecture)}'"


main(Campus, play)
