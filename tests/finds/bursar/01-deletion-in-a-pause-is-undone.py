#!/usr/bin/env python3
"""A paused recording is deleted while one of its two recorders is down, and the lecture ends before that is back.

CONTROL=1 ends the lecture first, and then deletes it. FAULT=early brings the recorder back before the end.
"""
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("physics", "--record", "--input", kit.PICTURE)
    link = campus.ticket("--stream", "physics")
    campus.grow(2, lecture, 10)
    campus.book("physics", "--no-record")
    kit.until("the pause", lambda: "paused" in campus.row(lecture))
    time.sleep(3)
    kit.stop(campus.recorders[2])
    if kit.CONTROL:
        campus.do("lecture", "end", lecture)
    told = campus.run("recording", "delete", lecture)[1].splitlines()[:2]
    assert "Deleted on recorder-1." in told and not kit.frames_in(campus.disk(1) / lecture), told
    if kit.FAULT == "early":
        campus.start_recorders((2,))
        time.sleep(5)
    campus.do("lecture", "end", lecture)
    time.sleep(8)
    if kit.FAULT != "early":
        campus.start_recorders((2,))
    time.sleep(30)
    frames = [len(kit.frames_in(campus.disk(number) / lecture)) for number in (1, 2)]
    played = [campus.whole(number, link, lecture) for number in (1, 2)]
    return not any(frames + played), (
        f"was told {told}; expected nothing left 30 s after recorder 2 was back; the recorders have {frames} frames, "
        f"a student is played {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
