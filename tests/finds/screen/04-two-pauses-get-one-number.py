#!/usr/bin/env python3
"""Control is restored to just before a pause, and recording is turned off again before the hosts reach it.

CONTROL=1 leaves out only the earlier pause.
"""
import time

from veil import Lecture, rig


def body(folder):
    campus = rig.Campus(folder, recorder=2)
    lecture, control = Lecture(campus), campus.hosts["control-1"]
    time.sleep(15)
    snapshot = control.snapshot()
    for step in () if rig.CONTROL else (lecture.off, lecture.on):
        step()
        time.sleep(4)
    control.kill()
    control.wipe(snapshot)
    with campus.cut("control-1", campus.names):
        for step in control.start, lecture.off, lecture.say:
            step()
            time.sleep(4)
    for step in lecture.on, lecture.say:
        time.sleep(6)
        step()
    return lecture.finish()


rig.main(body)
