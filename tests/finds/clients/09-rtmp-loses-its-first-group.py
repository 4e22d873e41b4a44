#!/usr/bin/env python3
"""A hall with x264's default of a key every 250 frames calls an open lecture whose encoders run, by RTMP and by SRT.

CONTROL=1 judges the call by SRT.
"""
from kit import CONTROL, main, present_both_ways


def body(folder):
    came = present_both_ways(folder, {"hall": "-g 250 -c:a aac"})["hall", "srt" if CONTROL else "rtmp"]
    return came["moving s"] >= 21, f"expected at least 21 of the 24 s of picture in the recording; came {came}"


main(body)
