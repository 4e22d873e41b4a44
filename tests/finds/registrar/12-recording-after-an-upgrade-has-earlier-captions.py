#!/usr/bin/env python3
"""A lecture opens unrecorded under 0.6.0, which FORMER names, and has a caption. The whole campus is upgraded, and
recording is then turned on for the first time. CONTROL=1 upgrades before the lecture.
"""
import os
import time

from rig import Campus, kit


def play(campus):
    campus.program = os.environ["FORMER"]
    campus.open(recorders=[1])
    if kit.CONTROL:
        campus.upgrade()
    lecture = campus.book("law", "--input", kit.PICTURE)
    link = campus.ticket("--stream", "law")
    campus.until_state(lecture, "live")
    campus.caption(lecture, "A private word")
    time.sleep(5)
    if not kit.CONTROL:
        campus.upgrade()
    time.sleep(10)
    campus.book("law", "--record")
    campus.grow(1, lecture, 5)
    campus.caption(lecture, "A public word")
    time.sleep(3)
    campus.do("lecture", "end", lecture)
    kit.until("the copy", lambda: campus.whole(1, link, lecture))
    text = kit.fetch(campus.site(1) + campus.offered(1, link)[0]["url"] + "captions.vtt")[1].decode()
    words = [line for line in text.splitlines() if line.endswith("word")]
    assert "A public word" in words
    return "A private word" not in words, f"expected only the caption from after it was turned on; students get {words}"


kit.main(Campus, play)
