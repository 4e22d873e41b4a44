#!/usr/bin/env python3
"""The last lecture's presenter is cut off, the next lecture begins, and 3 s later the link is back.

CONTROL=1 lets the outage last 16 s more.
"""
from stayers import CONTROL, main, play

main(lambda folder: play(folder, "relay-rival-19" if CONTROL else "relay-rival-3"))
