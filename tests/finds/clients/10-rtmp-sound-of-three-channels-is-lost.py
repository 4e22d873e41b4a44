#!/usr/bin/env python3
"""A hall sends AAC with the layout 2.1, by RTMP and by SRT.

CONTROL=1 sends stereo.
"""
from kit import CONTROL, main, present_both_ways


def body(folder):
    layout = "stereo" if CONTROL else "2.1"
    came = present_both_ways(folder, {"hall": f"-bf 0 -af aformat=channel_layouts={layout} -c:a aac"})
    srt, rtmp = came["hall", "srt"], came["hall", "rtmp"]
    assert srt["sound s"] > 18, srt
    return (rtmp["sender's exit"] != 0 or rtmp["sound s"] > 18,
            f"expected a hang-up, or about what SRT gives, {srt}; came {rtmp}")


main(body)
