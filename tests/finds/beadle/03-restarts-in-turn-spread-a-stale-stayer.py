#!/usr/bin/env python3
"""After `lecture end` both encoders are restarted in turn. The last presenter hangs up while the first is down.

The next presenter has the same desk. CONTROL=1 hangs up before the restarts.
"""
from pairs import CONTROL, main, play

STEPS = "end bye stop2 start2 restart1" if CONTROL else "end stop2 bye start2 restart1"

main(lambda folder: play(folder, "first", STEPS.split()))
