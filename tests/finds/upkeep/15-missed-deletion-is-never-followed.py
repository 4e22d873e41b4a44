#!/usr/bin/env python3
"""A recording is deleted while its two recorders are down. A third is up. The two then come back.

CONTROL=1 has only one of them down. A command that says that nothing was deleted is right too.
"""
import re

from kit import CONTROL, Campus, main, stop, wait


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture, link = campus.record("physics")
    campus.start_recorders((3,))
    down = (1,) if CONTROL else (1, 2)
    for number in down:
        stop(campus.recorders[number])
    text = campus.run("recording", "delete", lecture)[1]
    campus.start_recorders(down)
    is_gone = wait(lambda: not any(campus.offered(number, link) for number in (1, 2)), 30)
    said = [line.partition(": Failed")[0] for line in text.splitlines()]
    return is_gone or re.search("(?i)nothing|not deleted|again", text), (
        f"expected them to follow the deletion; the command said {said}, and the list says '{campus.row(lecture)}'")


main(Campus, play)
