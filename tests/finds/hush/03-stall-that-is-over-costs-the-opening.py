#!/usr/bin/env python3
"""A sender with no sound stalls for 15 s. That ends 9 s before `--record`, by when it is on time again.

CONTROL=1 has no stall.
"""
from rig import kit, lecture, spans


def play(campus):
    pictures, captions = lecture(campus, stalls=[] if kit.CONTROL else [(-24, -9)], lead=28, end=24)
    return min(pictures) <= 6.5 and min(captions) <= 3, (
        f"expected pictures from 6 s and captions from 3 s; they are of {spans(pictures, 0.6)} s "
        f"and {spans(captions, 1)} s")


kit.main(kit.Campus, play)
