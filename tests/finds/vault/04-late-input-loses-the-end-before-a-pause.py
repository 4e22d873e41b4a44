#!/usr/bin/env python3
"""A public slide and tone last 12 s, and end 2 s before recording is turned off. The input is a live playlist.

CONTROL=1 waits 15 s between the two.
"""
import subprocess
import sys
import time

import rigs

rigs.use("shelves")
from kit import CONTROL, Campus, Presenter, loud_seconds, main, until  # noqa: E402


def play(campus):
    site = campus.folder / "site"
    site.mkdir()
    subprocess.Popen([sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, "8000"],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    presenter = Presenter(str(site / "live.m3u8"), "hls")
    campus.open()
    campus.start_recorders((1,))
    time.sleep(8)
    lecture = campus.book("law", "--record", "--input", "live:http://127.0.0.1:8000/live.m3u8")
    link = campus.ticket("--stream", "law")
    campus.grow(1, lecture, 2)
    presenter.colour = Presenter.RED
    time.sleep(12)
    presenter.colour = Presenter.GREEN
    time.sleep(15 if CONTROL else 2)
    campus.book("law", "--no-record")
    time.sleep(15)
    campus.do("lecture", "end", lecture)
    until("the copy", lambda: campus.whole(1, link, lecture))
    loud = loud_seconds(campus.site(1) + campus.offered(1, link)[0]["url"] + "index.m3u8")
    return loud > 11.5, f"expected all 12 s that were said on the record; the copy has {loud} s"


main(Campus, play)
