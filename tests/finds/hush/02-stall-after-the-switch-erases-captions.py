#!/usr/bin/env python3
"""A sender with no sound stalls from 3.3 s after `--record` to 25 s after. A caption is posted each second.

CONTROL=1 has the stall begin 7 s after.
"""
from rig import kit, lecture, spans


def play(campus):
    _, captions = lecture(campus, stalls=[(7 if kit.CONTROL else 3.3, 25)], end=33)
    lost = set(range(4, 30)) - captions
    return not lost, f"expected each caption from 4 s after the switch; {len(lost)} are gone: {spans(lost, 1)} s"


kit.main(kit.Campus, play)
