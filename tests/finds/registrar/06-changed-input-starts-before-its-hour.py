#!/usr/bin/env python3
"""Four minutes before a presenter's lecture, its input is changed to the room's camera.

CONTROL=1 books it with a camera from the first, and makes the same change.
"""
import time

from rig import GREEN, RED, Campus, kit


def play(campus):
    campus.open(recorders=[1])
    lecture = campus.book("law", "--record", *(("--input", GREEN) if kit.CONTROL else ()), start=240)
    link = campus.ticket("--stream", "law")
    campus.until_state(lecture, "open")
    time.sleep(5)
    campus.book("law", "--input", RED, start=240)
    time.sleep(20)
    state = campus.state(lecture)
    campus.do("lecture", "end", lecture)
    red = campus.reds(lecture, link)[0] if state == "live" else 0
    return state == "open", (f"expected the camera to stay off until its hour; over 3 minutes before that it is "
                             f"{state}, and students are offered {red} of its pictures")


kit.main(Campus, play)
