#!/usr/bin/env python3
"""A hall sends interlaced H.264 with B-frames, as from a 1080i camera, by RTMP and by SRT. No frame is left out.

CONTROL=1 sends it progressive.
"""
from kit import CONTROL, main, present_both_ways


def body(folder):
    came = present_both_ways(folder, {"hall": "-bf 2 -c:a aac" + ("" if CONTROL else " -flags +ildct+ilme")})
    srt, rtmp = came["hall", "srt"], came["hall", "rtmp"]
    assert srt["moving s"] > 18, srt
    return rtmp["moving s"] > 18 and rtmp["disconnections"] == 0, f"expected about what SRT gives, {srt}; came {rtmp}"


main(body)
