#!/usr/bin/env python3
"""A paused recording is deleted while recorder 2 is down. Recorder 1 is replaced by 3, and then 2 is back.

CONTROL=1 deletes it after the lecture's end instead.
"""
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("physics", "--record", "--input", kit.PICTURE)
    link = campus.ticket("--stream", "physics")
    campus.grow(2, lecture, 8)
    campus.book("physics", "--no-record")
    kit.until("the pause", lambda: "paused" in campus.row(lecture))
    time.sleep(3)
    kit.stop(campus.recorders[2])
    if kit.CONTROL:
        campus.do("lecture", "end", lecture)
        time.sleep(3)
    assert "Deleted on recorder-1." in campus.run("recording", "delete", lecture)[1]
    campus.do("lecture", "end", lecture)
    time.sleep(8)
    campus.start_recorders((3,))
    time.sleep(10)
    code, told = campus.run("host", "retire", "recorder-1")
    if code == 0:
        kit.stop(campus.recorders[1])
    campus.start_recorders((2,))
    time.sleep(25)
    played = [campus.whole(number, link, lecture) for number in (2, 3)]
    return not any(played), (
        f"expected the recording to stay deleted; `host retire` gave {code} and {told.splitlines()[-1]!r}; recorders 2 "
        f"and 3 play {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
