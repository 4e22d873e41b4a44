#!/usr/bin/env python3
"""A lone recorder is down for 12 s. In its last 2 s recording is turned off, and it stays off until the end.

CONTROL=1 turns it off 5 s after the recorder is back. FAULT=resume turns it on again before the end.
"""
import signal
import time

import rigs

FAULT = rigs.use("shelves")
from kit import CONTROL, Campus, Presenter, fetch, loud_seconds, main, stop, until  # noqa: E402


def play(campus):
    campus.open()
    campus.start_recorders((1,))
    presenter = Presenter()
    lecture = campus.book("law", "--record", "--input", Presenter.INPUT)
    link = campus.ticket("--stream", "law")
    campus.grow(1, lecture, 5)
    stop(campus.recorders[1], signal.SIGKILL)
    presenter.colour = Presenter.RED
    for number in range(4):
        campus.caption(lecture, f"public {number}")
        time.sleep(2)
    presenter.colour = Presenter.GREEN
    time.sleep(2)
    campus.book("law", "--record" if CONTROL else "--no-record")
    time.sleep(2)
    campus.recorder(1)
    time.sleep(5)
    campus.book("law", "--record" if FAULT else "--no-record")
    time.sleep(10)
    campus.do("lecture", "end", lecture)
    until("the copy", lambda: campus.whole(1, link, lecture))
    copy = campus.site(1) + campus.offered(1, link)[0]["url"]
    lines, loud = fetch(copy + "captions.vtt")[1].count(b"public"), loud_seconds(copy + "index.m3u8")
    print(campus.row(lecture))
    return lines == 4 and loud > 7, f"expected 4 captions and 8 s of sound from its absence; came {lines} and {loud} s"


main(Campus, play)
