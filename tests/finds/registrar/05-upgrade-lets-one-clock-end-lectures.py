#!/usr/bin/env python3
"""A campus of 0.6.0, which FORMER names, has three machines. One, with an agent, a relay and a recorder, is two hours
ahead. Control is upgraded first, as in docs/campus.md.

CONTROL=1 has the same clocks and the same restart, with the new version throughout.
"""
import os
import time

from rig import Campus, kit


def play(campus):
    campus.machines = {"control": ("first", 0), "relay-1": ("second", 0), "relay-2": ("third", 7200),
                       "agent-1": ("third", 7200), "recorder-1": ("third", 7200)}
    if not kit.CONTROL:
        campus.program = os.environ["FORMER"]
    campus.open(agents=[1], relays=[1, 2], recorders=[1])
    lecture = campus.book("law")
    campus.until_state(lecture, "open")
    time.sleep(10)
    assert campus.state(lecture) == "open"
    campus.program = kit.HOLDFAST
    kit.stop(campus.control)
    campus.start_control()
    time.sleep(12)
    state = campus.state(lecture)
    return state == "open", f"expected the lecture to stay open for its hour; after half a minute it is {state}"


kit.main(Campus, play)
