#!/usr/bin/env python3
"""One of two agents is killed, and its encoder runs on. 3 s later the red camera is changed for a green one.

Recording is turned on 15 s after that. A refusal is right too. CONTROL=1 kills no agent.
"""
import signal
import time

from rig import GREEN, RED, Campus, kit


def play(campus):
    campus.open(recorders=[1])
    lecture = campus.book("law", "--input", RED)
    link = campus.ticket("--stream", "law")
    campus.until_state(lecture, "live")
    campus.do("status", "--wait", 60)
    if not kit.CONTROL:
        kit.stop(campus.agents[1], signal.SIGKILL)
    time.sleep(3)
    code, text = campus.add("law", "--input", GREEN)
    if code != 0:
        return not kit.CONTROL, f"the change was not confirmed: {text}"
    time.sleep(15)
    campus.book("law", "--record")
    campus.grow(1, lecture, 30)
    campus.do("lecture", "end", lecture)
    red, count = campus.reds(lecture, link)
    return red == 0, (f"expected only the new camera from 15 s after the confirmed change; {red} of the {count} "
                      "pictures of the next 30 s are the old one's")


kit.main(Campus, play)
