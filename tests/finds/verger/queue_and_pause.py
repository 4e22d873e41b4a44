#!/usr/bin/env python3
"""queue_and_pause.py HOLDFAST FAULT: a sender queues private pictures in a break, and calls again once recording is on.

FAULT is `both` or `out` (the ingest host is cut off, or only unheard), `stop` (it is stopped) or `kill`.
"""
import contextlib
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import signal  # noqa: E402
import sites  # noqa: E402

PICTURE = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
           "format=yuv420p,pad=256:144")


def body(folder):
    site, fault = sites.Campus(folder, recorder=1), sys.argv[2]
    lecture, ingest = site.book("physics", record="no"), site.hosts["ingest-1"]
    zero = time.time()
    subprocess.Popen([*"ffmpeg -v quiet -re -f lavfi -i".split(), PICTURE, *(
        "-re -f lavfi -i sine=r=48000 -map 0 -map 1 -c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g 15 "
        "-c:a aac -f fifo -fifo_format mpegts -attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 0.2 "
        "-queue_size 5000").split(), lecture["keys"]["presenter_urls"][0]], stdin=subprocess.DEVNULL)
    site.until_live(lecture)
    time.sleep(6)
    visit = site.seat("relay-1", lecture["ticket"], "physics")
    with site.cut("ingest-1", ["clients"], fault) if fault in ("both", "out") else contextlib.nullcontext():
        if fault in ("stop", "kill"):
            ingest.signal(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        time.sleep(14)
        switched = time.time() - zero
        site.api("/lectures", lecture["fields"] | {"record": "yes"})
        time.sleep(4)
    if fault in ("stop", "kill"):
        ingest.start()
    time.sleep(18)
    site.output("lecture", "end", lecture["id"])
    time.sleep(10)
    shown = [number / 30 for at, number, _ in sites.pictures_of(visit) if at > zero + switched + 3]
    copy = sites.read_copy(site, "recorder-1", site.recordings("recorder-1", lecture["ticket"])[0])
    kept = [number / 30 for number, _ in copy["pictures"]]
    return min(kept) > switched - 1, (f"expected nothing from before {switched:.1f} s; the copy has {min(kept):.1f} to "
                                      f"{max(kept):.1f} s, and the class then saw from {min(shown, default=-1):.1f} s")


sites.main(body)
