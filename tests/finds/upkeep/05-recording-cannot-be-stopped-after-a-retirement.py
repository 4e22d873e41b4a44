#!/usr/bin/env python3
"""A relay is retired under a recorded lecture, which then no longer fits with another lost. Recording is turned off.

FAULT=site has a small class, and the relay was the only one of its site. CONTROL=1 retires no relay.
"""
import time

from kit import CONTROL, FAULT, PICTURE, Campus, frames_in, main


def play(campus):
    campus.open("--max-viewers", 50)
    campus.relay(4, "--max-viewers", 50, "--site", "annex")
    campus.until_up("relay-4")
    campus.start_recorders((1, 2))
    need = ("--site", "annex") if FAULT == "site" else ("--class-size", 120)
    lecture = campus.book("physics", "--record", "--input", PICTURE, *need)
    campus.grow(1, lecture, 2)
    if not CONTROL:
        campus.do("host", "retire", "relay-4")
    code, text = campus.add("physics", "--no-record")
    shorter = campus.add("physics", end=1800)[0]
    last = max(frames_in(campus.disk(1) / lecture))[1]
    time.sleep(8)
    more = sum(captured > last + 3e6 for _, captured in frames_in(campus.disk(1) / lecture))
    return (code, shorter, more) == (0, 0, 0), (
        f"expected --no-record and an earlier end to be taken; came exit {code} ({text.partition(' says ')[2]}) and "
        f"exit {shorter}, and {more} frames from over 3 s later were recorded")


main(Campus, play)
