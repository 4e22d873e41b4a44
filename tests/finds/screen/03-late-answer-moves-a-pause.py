#!/usr/bin/env python3
"""A recorder stands still through a pause, with control's last answer on its way to it.

With `twin` there is a second recorder.
"""
import signal
import time

from veil import Lecture, rig


def body(folder):
    campus = rig.Campus(folder, recorder=2 if rig.option("twin") else 1)
    lecture, control, recorder = Lecture(campus), campus.hosts["control-1"], campus.hosts["recorder-1"]
    time.sleep(62)
    # Control is held for a moment only so that the stall surely falls between a question and its answer.
    control.signal(signal.SIGCONT if rig.CONTROL else signal.SIGSTOP)
    time.sleep(0.7)
    recorder.signal(signal.SIGSTOP)
    control.signal(signal.SIGCONT)
    time.sleep(1)
    lecture.off()
    for step in lecture.say, lecture.on, lecture.say:
        time.sleep(5)
        step()
    recorder.signal(signal.SIGCONT)
    time.sleep(10)
    return lecture.finish()


rig.main(body)
