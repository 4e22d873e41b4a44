#!/usr/bin/env python3
"""A recorder's disk is full for a while, so the program that makes the copy fails."""
import time

from one_lecture import Lecture
from sites import CONTROL, main


def body(folder):
    recorder = Lecture(folder, True).recorder
    time.sleep(8)
    if not CONTROL:
        recorder.fill()
    time.sleep(15)
    odd = [line for line in recorder.log().splitlines() if not line.startswith("{")]
    return not odd, f"expected only JSON in the recorder's log; got {len(odd)} other lines {odd[:1]}"


main(body)
