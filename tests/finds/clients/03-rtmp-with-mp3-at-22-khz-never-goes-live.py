#!/usr/bin/env python3
"""A hall sends H.264 with MP3 at 22,050 Hz, one of FLV's own rates, by RTMP and by SRT.

CONTROL=1 sends it at 44,100 Hz.
"""
from kit import CONTROL, main, present_both_ways


def body(folder):
    came = present_both_ways(folder, {"hall": f"-bf 0 -c:a libmp3lame -ar {44100 if CONTROL else 22050}"})
    srt, rtmp = came["hall", "srt"], came["hall", "rtmp"]
    assert srt["moving s"] > 18, srt
    return (rtmp["sender's exit"] != 0 or min(rtmp["moving s"], rtmp["sound s"]) > 18,
            f"expected a hang-up, or about what SRT gives, {srt}; came {rtmp}")


main(body)
