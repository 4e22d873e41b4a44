#!/usr/bin/env python3
"""Short lectures with two RTMP outputs and no fault are ended while their senders go on. CONTROL=1 has one output."""
import itertools
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site, lectures, steps = sites.Campus(folder, recorder=1), [], []
    for turn in range(4):
        senders = []
        for room in range(3):
            lectures.append(lecture := site.book(f"s{turn}{room}", record="yes"))
            first, second = ([url for url in lecture["keys"][kind] if url.startswith("rtmp:")]
                             for kind in ("presenter_urls", "backup_urls"))
            senders.append(sites.present(site, first[:1] + second[1:] * (not sites.CONTROL), 1))
        time.sleep(10)
        for lecture in lectures[-3:]:
            site.api(f"/lectures/{lecture['id']}/end", "")
        time.sleep(2)
        for each in senders:
            each.kill()
    time.sleep(12)
    for lecture in lectures:
        pictures = sites.read_copy(site, "recorder-1", site.recordings("recorder-1", lecture["ticket"])[0])["pictures"]
        steps += [(a, b, pictures[-1][0]) for (a, _), (b, _) in itertools.pairwise(pictures) if b < a]
    return not steps, f"expected no step back in {len(lectures)} recordings; came (from, to, last) {steps}"


sites.main(body)
