#!/usr/bin/env python3
"""A presenter with an SRT latency of 3 s stays on after the end, and is cut off for 8 s.

CONTROL=1 sets no latency.
"""
from stayers import CONTROL, main, play

main(lambda folder: play(folder, "direct-cut-8" if CONTROL else "direct-cut-8-far"))
