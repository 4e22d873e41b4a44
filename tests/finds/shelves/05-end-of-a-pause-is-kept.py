#!/usr/bin/env python3
"""A presenter calls an ingest host by SRT, and ends a private tone and slide 0.1 s before recording is turned on again.

CONTROL=1 waits 2 s between the two.
"""
import time

from kit import CONTROL, Campus, Presenter, loud_seconds, main, red_pictures, until


def play(campus):
    campus.open()
    campus.serve("agent-2", "--id", 2, "--max-leaders", 4, "--address", "127.0.0.3:7500", "--threads", 1)
    campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000")
    campus.start_recorders((1, 2))
    lecture = campus.book("law", "--record")
    link = campus.ticket("--stream", "law")
    time.sleep(3)
    presenter = Presenter(campus.api(f"/lectures/{lecture}/keys", b"")["presenter_urls"][0])
    campus.grow(1, lecture, 6)
    for _ in range(4):
        campus.book("law", "--no-record")
        time.sleep(2)
        presenter.colour = Presenter.RED
        time.sleep(4)
        presenter.colour = Presenter.GREEN
        time.sleep(2 if CONTROL else 0.1)
        campus.book("law", "--record")
        time.sleep(6)
    campus.do("lecture", "end", lecture)
    until("the copy", lambda: campus.whole(1, link, lecture))
    copy = campus.site(1) + campus.offered(1, link)[0]["url"] + "index.m3u8"
    red, loud = red_pictures(copy)[0], loud_seconds(copy)
    return red == loud == 0, (f"expected nothing from four pauses; students play {loud} s of their sound, and {red} "
                              "pictures of their slide")


main(Campus, play)
