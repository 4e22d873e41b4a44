#!/usr/bin/env python3
"""The standby misses `lecture end`, and the presenter pulls the plug. The standby returns, and the leader dies.

The next presenter calls 4 s later, from another address. CONTROL=1 keeps the standby up throughout.
"""
from pairs import CONTROL, main, play

STEPS = "end plug kill1" if CONTROL else "stop2 end plug start2 kill1"

main(lambda folder: play(folder, "second", STEPS.split()))
