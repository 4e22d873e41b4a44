#!/usr/bin/env python3
"""The leader's pool host is retired 20 times, each time under 30 s after recording was turned on again.

Other programs keep the cores busy, unless `idle` is given. CONTROL=1 leaves the pauses out.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site = sites.Campus(folder, agent=3, recorder=1)
    lecture = site.book("physics", record="yes")
    first, second = ([url for url in lecture["keys"][kind] if url.startswith("rtmp:")]
                     for kind in ("presenter_urls", "backup_urls"))
    sites.present(site, first[:1] + second[1:], 1)
    site.until_live(lecture)
    visit = site.seat("relay-3", lecture["ticket"], "physics")
    for _ in range(0 if "idle" in sys.argv[2:] else min(len(os.sched_getaffinity(0)), 4)):
        subprocess.Popen(["sh", "-c", "while :; do :; done"])
    spans = []
    for _ in range(5):
        for wanted in () if sites.CONTROL else ("no", "yes"):
            site.api("/lectures", lecture["fields"] | {"record": wanted})
            time.sleep(2)
        time.sleep(1)
        for _ in range(4):
            agent = sites.until("a leader", lambda: [
                f"agent-{each['agent']}" for each in site.api(f"/lectures/{lecture['id']}")["encoders"]
                if each["state"] == "leads"])[0]
            began = time.time()
            site.api(f"/hosts/{agent}/retire", "")
            time.sleep(4.5)
            site.api(f"/hosts/{agent}/admit", "")
            time.sleep(0.5)
            spans.append((began, time.time()))
        time.sleep(2)  # a pause may take the second before it
    site.output("lecture", "end", lecture["id"])
    time.sleep(6)
    kept = {each[0] for each in sites.read_archive(
        site.hosts["recorder-1"].disk / "recorder-1" / lecture["id"])["frames"]}
    lost = [sum(kind < 3 and began < at < ended and checksum not in kept for at, checksum, kind, *_ in visit.frames)
            for began, ended in spans]
    assert visit.frames[-1][0] > spans[-1][1], "the student left"
    return not any(lost), f"expected each frame that a student got; the handovers lost {lost}"


sites.main(body)
