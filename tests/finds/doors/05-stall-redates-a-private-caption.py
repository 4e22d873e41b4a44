#!/usr/bin/env python3
"""The encoder stands still for 4.5 s, from just before a private caption until after recording is on again.

Later the lecture has more pauses. FAULT=relay stops one relay of three in its place. CONTROL=1 stops nothing.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rigs

FAULT = rigs.use("shelves")
from kit import CONTROL, PICTURE, Campus, bytes_in, fetch, main, until  # noqa: E402


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("law", "--record", "--input", PICTURE)
    link = campus.ticket("--stream", "law")
    campus.grow(1, lecture, 3)
    campus.caption(lecture, "public")
    time.sleep(2)
    campus.book("law", "--no-record")
    time.sleep(3)
    if FAULT == "relay":
        stalled = [campus.relays[3].pid]
    else:
        stalled = [int(each.parent.name) for each in Path("/proc").glob("[0-9]*/cmdline")
                   if each.read_bytes().split(b"\0")[1:2] == [b"encoder"]]
    assert stalled
    for pid in [] if CONTROL else stalled:
        os.kill(pid, signal.SIGSTOP)
    post = ThreadPoolExecutor().submit(campus.caption, lecture, "private")
    time.sleep(1)
    campus.book("law", "--record")
    time.sleep(3.5)
    for pid in stalled:
        os.kill(pid, signal.SIGCONT)
    post.result()
    time.sleep(10)
    print("before the second pause:", [b"private" in bytes_in(campus.disk(number) / lecture) for number in (1, 2)])
    for _ in range(8):
        campus.book("law", "--no-record")
        time.sleep(2.3)
        campus.book("law", "--record")
        time.sleep(6)
    campus.do("lecture", "end", lecture)
    until("the copy", lambda: campus.whole(1, link, lecture))
    cues = fetch(campus.site(1) + campus.offered(1, link)[0]["url"] + "captions.vtt")[1]
    assert b"public" in cues
    archives = sum(b"private" in bytes_in(campus.disk(number) / lecture) for number in (1, 2))
    shown = cues.count(b"private")
    return shown == archives == 0, (f"expected no private caption; students read {shown}, and "
                                    f"{archives} archives have it")


main(Campus, play)
