#!/usr/bin/env python3
"""Of seven machines, one pool host's clock is 12 minutes ahead. A room's camera is booked from 10 minutes hence.

With FAULT=slow the only pool host is 12 minutes behind, and the lecture's hour has come. CONTROL=1 has true clocks.
"""
import time

from rig import Campus, kit


def play(campus):
    is_slow = kit.FAULT == "slow"
    campus.machines = {name: (name, 0) for name in
                       ("control", "agent-1", "agent-2", "relay-1", "relay-2", "relay-3", "recorder-1")}
    if not kit.CONTROL:
        campus.machines["agent-1"] = ("agent-1", -720 if is_slow else 720)
    campus.open(agents=[1] if is_slow else [1, 2], recorders=[1])
    lecture = campus.book("law", "--record", "--input", kit.PICTURE, start=0 if is_slow else 600)
    time.sleep(25)
    state, frames = campus.state(lecture), len(kit.frames_in(campus.disk(1) / lecture))
    came = f"it is {state}, and {frames} frames are recorded"
    if is_slow:
        return state == "live", f"expected it to be live 25 s after its start; {came}"
    return (state, frames) == ("open", 0), f"expected no camera 9 minutes before its hour; {came}"


kit.main(Campus, play)
