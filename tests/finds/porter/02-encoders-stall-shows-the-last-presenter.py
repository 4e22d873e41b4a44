#!/usr/bin/env python3
"""A presenter stays on after the end. The encoder stands still for 8 s.

CONTROL=1 cuts the presenter off instead.
"""
from stayers import CONTROL, main, play

main(lambda folder: play(folder, "direct-cut-8" if CONTROL else "direct-stall-8"))
