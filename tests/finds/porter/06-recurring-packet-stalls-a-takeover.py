#!/usr/bin/env python3
"""Two pipes in step carry a loop of 20 s. The leader dies 8 s after the standby has started.

CONTROL=1 has no loop.
"""
from pipes import play
from stayers import CONTROL, main

main(lambda folder: play(folder, "pipe-0-0-noisy-old" if CONTROL else "pipe-0-0-noisy-old-loop"))
