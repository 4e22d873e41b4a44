#!/usr/bin/env python3
"""A presenter stays on after the end. The relay that copies the call is stopped for 20 s.

CONTROL=1 kills it instead.
"""
from stayers import CONTROL, main, play

main(lambda folder: play(folder, "relay-kill-20" if CONTROL else "relay-stop-20"))
