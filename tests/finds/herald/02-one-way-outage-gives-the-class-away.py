#!/usr/bin/env python3
"""A hall sends by SRT, and a second presenter keeps calling. For 7 s nothing reaches the hall, which is still heard.

CONTROL=1 cuts both ways.
"""
from places import CONTROL, main, one_trial

main(lambda folder: one_trial(folder, "srt-cut-7" if CONTROL else "srt-in-7"))
