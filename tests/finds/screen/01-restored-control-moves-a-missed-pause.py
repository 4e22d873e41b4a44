#!/usr/bin/env python3
"""A recorder misses a pause, since it is cut off from control. Control is restored, and hears that recorder first.

With `empty` control gets a new disk, with `twin` a second recorder knows the pause, and with `chance` nobody waits.
With `late` the others come after 70 s.
"""
import contextlib
import time

from veil import Lecture, rig


def body(folder):
    campus = rig.Campus(folder, recorder=2 if rig.option("twin") else 1)
    lecture, control = Lecture(campus), campus.hosts["control-1"]
    time.sleep(55)
    snapshot = None if rig.option("empty") else control.snapshot()
    with campus.cut("recorder-1", ["control-1"]):
        for step in lecture.off, lecture.say, lecture.on, lecture.say:
            step()
            time.sleep(5)
        control.kill()
    if not rig.CONTROL:
        control.wipe(snapshot)
    others = [name for name in campus.names if name != "recorder-1"]
    with contextlib.nullcontext() if rig.option("chance") else campus.cut("control-1", others):
        control.start()
        time.sleep(70 if rig.option("late") else 4)
    time.sleep(10)
    return lecture.finish()


rig.main(body)
