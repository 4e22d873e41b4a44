#!/usr/bin/env python3
"""The leader's pool host is retired, four times, from 8 s after recording was turned on again.

CONTROL=1 leaves the pause out.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site = sites.Campus(folder, agent=3)
    lecture = site.book("physics", record="yes")
    first, second = ([url for url in lecture["keys"][kind] if url.startswith("rtmp:")]
                     for kind in ("presenter_urls", "backup_urls"))
    sites.present(site, first[:1] + second[1:], 1)
    site.until_live(lecture)
    visit = site.seat("relay-3", lecture["ticket"], "physics")
    for wanted in () if sites.CONTROL else ("no", "yes"):
        site.api("/lectures", lecture["fields"] | {"record": wanted})
        time.sleep(3)
    time.sleep(5)
    began = time.time()
    for _ in range(4):
        encoders = site.api(f"/lectures/{lecture['id']}")["encoders"]
        agent = next(f"agent-{each['agent']}" for each in encoders if each["state"] == "leads")
        site.api(f"/hosts/{agent}/retire", "")
        time.sleep(4)
        site.api(f"/hosts/{agent}/admit", "")
        time.sleep(1)
    ended = time.time()
    time.sleep(2)
    site.output("lecture", "end", lecture["id"])
    time.sleep(6)
    kept = {each[0] for each in sites.read_archive(
        site.hosts["recorder-1"].disk / "recorder-1" / lecture["id"])["frames"]}
    spans = [round(at - began) for at, checksum, kind, *_ in visit.frames
             if kind < 3 and began < at < ended and checksum not in kept]
    return not spans, f"expected each frame that a student got; {len(spans)} are missing, at {sorted(set(spans))} s"


sites.main(body)
