#!/usr/bin/env python3
"""A sender with no sound stalls from 4 s before `--record` to 8 s after. Its screen is still from 0.5 s after.

CONTROL=1 has the same stall, and a screen that goes on moving.
"""
from rig import kit, lecture, spans


def play(campus):
    pictures, _ = lecture(campus, stalls=[(-4, 8)], still=(0, 0) if kit.CONTROL else (0.5, 20), end=25)
    private = [each for each in pictures if each < -0.2]
    return not private, f"expected no picture from before recording was on; students play {spans(private, 0.6)} s"


kit.main(kit.Campus, play)
