#!/usr/bin/env python3
"""ends.py HOLDFAST [SECONDS] [left] [away] [slow] [paused] [hall] [torn] [late]: a power cut after the end."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402
from one_lecture import Lecture, option  # noqa: E402

WAIT = next((float(word) for word in sys.argv[2:] if word[0].isdigit()), 1.8)


def body(folder):
    run, pool = Lecture(folder, option("hall")), ThreadPoolExecutor(16)
    time.sleep(8)
    sizes = {each: each.stat().st_size for each in (run.recorder.disk / "recorder-1" / run.id).glob("*.hfa")}
    if option("torn"):
        time.sleep(7)
    if option("left"):
        run.presenter.terminate()
        time.sleep(12)
    if option("slow"):
        run.recorder.sync_takes(3)
        time.sleep(5)
    if option("paused"):
        run.switch("no")
        time.sleep(5)
    if option("away"):
        run.recorder.kill()
        time.sleep(10)
        run.recorder.start()
        time.sleep(0.5)
    run.end() if option("hall") else run.site.api(f"/lectures/{run.id}/end", "")
    run.ended = time.time()
    time.sleep(8 if sites.CONTROL else WAIT)
    list(pool.map(sites.Host.kill, run.site.hosts.values()))
    print((run.recorder.disk / "recorder-1" / run.id / "recording.json").read_text(), run.ended)
    run.recorder.sync_takes(0)
    time.sleep(2)
    if option("torn"):
        for path, size in sizes.items():
            os.truncate(path, size)
    first = [each for each in run.site.hosts.values() if not (option("late") and each is run.recorder)]
    list(pool.map(sites.Host.start, first))
    if option("late"):
        time.sleep(8)
        run.recorder.start()
    time.sleep(25)
    lost, count = run.lost()
    state = run.state()
    return option("paused") or (state == "ready") == (not lost), f"{len(lost)} of {count} frames lost; called {state}"


sites.main(body)
