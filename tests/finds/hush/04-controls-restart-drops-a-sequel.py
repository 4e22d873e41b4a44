#!/usr/bin/env python3
"""A sender with no sound stalls from 1 s before `--record` to 9 s after. Control is down from 8.5 s to 14 s.

CONTROL=1 leaves control up.
"""
from rig import kit, lecture, spans


def play(campus):
    pictures, _ = lecture(campus, stalls=[(-1, 9)], away=None if kit.CONTROL else (8.5, 14), end=25)
    private = [each for each in pictures if each < -0.2]
    return not private, f"expected no picture from before recording was on; students play {spans(private, 0.6)} s"


kit.main(kit.Campus, play)
