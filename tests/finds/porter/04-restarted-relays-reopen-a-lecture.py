#!/usr/bin/env python3
"""Relays end a lecture while control is down. Two of them restart, and the presenter calls again.

CONTROL=1 restarts none.
"""
from campuses import CONTROL, end, main

main(lambda folder: end(folder, "plain" if CONTROL else "both"))
