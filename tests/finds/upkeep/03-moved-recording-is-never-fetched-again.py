#!/usr/bin/env python3
"""A recording is moved to recorders 3 and 4, as the manual says. Recorder 3 then gets a new disk.

CONTROL=1 records it on 3 and 4 in the first place.
"""
import shutil

from kit import CONTROL, Campus, main, stop, until, wait


def play(campus):
    campus.open()
    campus.start_recorders((3, 4) if CONTROL else (1, 2))
    lecture, link = campus.record("physics")
    if not CONTROL:
        for old in (1, 2):
            stop(campus.recorders[old])
            campus.disk(old + 2).mkdir()
            shutil.move(campus.disk(old) / lecture, campus.disk(old + 2))
        campus.start_recorders((3, 4))
        for old in (1, 2):
            campus.run("host", "retire", f"recorder-{old}")
    until("both copies", lambda: campus.whole(3, link, lecture) and campus.whole(4, link, lecture))
    fetched = []
    for number in (3, 4):
        stop(campus.recorders[number])
        shutil.rmtree(campus.disk(number))
        campus.start_recorders((number,))
        fetched.append(wait(lambda: campus.whole(number, link, lecture), 35))
    return all(fetched), (f"expected each new disk to fetch the recording; they play {fetched} s, the list gives "
                          f"{campus.run('recording', 'list')}, and status exits {campus.run('status')[0]}")


main(Campus, play)
