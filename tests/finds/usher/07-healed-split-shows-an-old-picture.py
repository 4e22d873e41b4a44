#!/usr/bin/env python3
"""A hall's standby and one relay are split from the rest, and from the source, for about 2.6 s, fifteen times.

The student who is judged is on the leader's side, which loses nothing. CONTROL=1 cuts off the relay alone.
"""
import contextlib
import itertools
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site, times = sites.Hall(folder, 0), []
    sites.present(site, [site.url, site.url.replace("relay-1", "relay-2") + "&streamid=backup"], 1)
    site.output("status", "--wait", "40")
    student = site.seat("relay-1", site.ticket)
    for _ in range(3):
        site.seat("relay-3", site.ticket)
    side = ["relay-3"] + ["encoder-2"] * (not sites.CONTROL)
    for seconds in (2.5, 2.55, 2.6, 2.65, 2.7) * 3:
        site.hosts["encoder-2"].restart()  # so the other leads
        time.sleep(5)
        with contextlib.ExitStack() as stack:
            for each in side:
                stack.enter_context(site.cut(each, [other for other in site.names if other not in side]))
            time.sleep(seconds)
        times.append(time.time())
        time.sleep(2.5)
    pairs = list(itertools.pairwise(sites.pictures_of(student)))
    least = [min([1] + [b[1] - a[1] for a, b in pairs if at - 0.5 < b[0] < at + 2.5]) for at in times]
    return min(least) > -10, f"expected the picture to go on at each healing; its least steps were {least}"


sites.main(body)
