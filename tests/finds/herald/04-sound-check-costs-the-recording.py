#!/usr/bin/env python3
"""A sound check of 6 s by SRT, off the record. Recording is turned on, and 10 s later the lecture begins by RTMP.

CONTROL=1 makes the check by RTMP too.
"""
from checks import judge
from places import CONTROL, main

main(lambda folder: judge(folder, "rtmp" if CONTROL else "srt", 6, "rtmp"))
