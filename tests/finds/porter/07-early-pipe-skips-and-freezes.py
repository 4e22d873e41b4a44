#!/usr/bin/env python3
"""The standby's pipe comes 20 s before the leader's. The leader dies 28 s after the standby has started.

CONTROL=1 waits 35 s more.
"""
from pipes import play
from stayers import CONTROL, main

main(lambda folder: play(folder, "pipe-20-0-noisy-late" if CONTROL else "pipe-20-0-noisy"))
