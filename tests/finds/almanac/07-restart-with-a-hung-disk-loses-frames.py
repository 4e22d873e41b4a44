#!/usr/bin/env python3
"""A lone recorder's disk hangs for 15 s in mid-lecture, and its host is then reset. The control is only reset."""
import time

from one_lecture import Lecture
from sites import CONTROL, main


def body(folder):
    lecture = Lecture(folder, False)
    time.sleep(10)
    lecture.recorder.stall(not CONTROL)
    began = time.time()
    time.sleep(15)
    lecture.recorder.kill()
    lecture.recorder.stall(False)
    time.sleep(2)
    lecture.recorder.start()
    time.sleep(10)
    lecture.end()
    time.sleep(15)
    lost, got = lecture.lost()
    return not lost, (f"expected all {got} frames that a student got; {len(lost)} are lost, from and to "
                      f"{[round(at - began, 1) for at in lost[:1] + lost[-1:]]} s, and it is {lecture.state()}")


main(body)
