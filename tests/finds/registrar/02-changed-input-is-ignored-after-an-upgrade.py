#!/usr/bin/env python3
"""A campus of 0.6.0, which FORMER names, is upgraded under a lecture. Then its red camera is changed for a green one.

Recording is turned on 10 s after that. A refusal of the change is right too. CONTROL=1 upgrades before the lecture.
"""
import os
import time

from rig import GREEN, RED, Campus, kit


def play(campus):
    campus.program = os.environ["FORMER"]
    campus.open(recorders=[1])
    if kit.CONTROL:
        campus.upgrade()
    lecture = campus.book("law", "--input", RED)
    link = campus.ticket("--stream", "law")
    campus.until_state(lecture, "live")
    if not kit.CONTROL:
        campus.upgrade()
    code, text = campus.add("law", "--input", GREEN)
    if code != 0:
        return "input" in text, f"the change was refused: {text}"
    time.sleep(10)
    campus.book("law", "--record")
    campus.grow(1, lecture, 10)
    status = campus.run("status")[0]
    campus.do("lecture", "end", lecture)
    red, count = campus.reds(lecture, link)
    return red == 0, (f"expected only the new camera from 10 s after the confirmed change; {red} of {count} pictures "
                      f"are the old one's, and `status` exits {status}")


kit.main(Campus, play)
