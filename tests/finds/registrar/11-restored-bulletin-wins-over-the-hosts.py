#!/usr/bin/env python3
"""After a backup, one open lecture is made longer and another's recording is turned off. Control is restored, and an
agent that is down is retired before the hosts reach it again.

CONTROL=1 retires that once they have.
"""
import time

from rig import Campus, kit


def play(campus):
    campus.lay_cable()
    campus.open(recorders=[1])
    kit.stop(campus.agents[2])
    time.sleep(6)
    campus.zero = int(time.time())
    longer = campus.book("physics", "--input", "test", start=-60, end=20)
    paused = campus.book("law", "--record", "--input", kit.PICTURE)
    campus.grow(1, paused, 2)
    campus.back_up()
    campus.book("physics", start=-60, end=3600)
    time.sleep(1)
    campus.book("law", "--no-record")
    time.sleep(campus.zero + 25 - time.time())
    assert campus.state(longer) == "live"
    before = kit.frames_in(campus.disk(1) / paused)

    campus.cut()
    campus.restore()
    if not kit.CONTROL:
        campus.do("host", "retire", "agent-2")
    campus.heal()
    campus.until_up("agent-1", "relay-1", "relay-2", "relay-3", "recorder-1")
    if kit.CONTROL:
        campus.do("host", "retire", "agent-2")
    time.sleep(20)
    state, more = campus.state(longer), len(kit.frames_in(campus.disk(1) / paused) - before)
    return (state, more) == ("live", 0), (f"expected one lecture to go on, and the other to stay off the record; the "
                                          f"one is {state}, and {more} more frames of the other are recorded")


kit.main(Campus, play)
