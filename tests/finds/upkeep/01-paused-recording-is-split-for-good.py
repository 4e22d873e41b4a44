#!/usr/bin/env python3
"""With four recorders, a lecture's recording is turned off and on again. Meanwhile another lecture ends.

CONTROL=1 lets the other lecture go on.
"""
import time

from kit import CONTROL, PICTURE, Campus, main, until, wait


def play(campus):
    campus.open()
    campus.start_recorders((1, 2, 3, 4))
    other = campus.book("history", "--record", "--input", PICTURE)
    campus.recorders_of(other)
    lecture = campus.book("physics", "--record", "--input", PICTURE)
    link, first = campus.ticket("--stream", "physics"), campus.recorders_of(lecture)
    campus.grow(first[0], lecture, 60)
    campus.book("physics", "--no-record")
    if not CONTROL:
        campus.do("lecture", "end", other)
    time.sleep(5)
    campus.book("physics", "--record")
    second = campus.recorders_of(lecture)
    campus.grow(second[0], lecture, 20)
    campus.do("lecture", "end", lecture)
    campus.do("lecture", "end", other)

    def lengths():
        return {number: campus.whole(number, link, lecture) for number in {*first, *second}}

    until("the copies", lambda: all(lengths().values()))
    is_right = wait(lambda: min(lengths().values()) >= 79, 40)
    return is_right, (f"expected the 60 s and the 20 s in one recording; they went to {first} and {second}, each "
                      f"recorder plays {lengths()} s, and the list says '{campus.row(lecture)}'")


main(Campus, play)
