#!/usr/bin/env python3
"""A sender has two outputs. The spare one stalls for a moment, and just then the other's ingest host is lost.

CONTROL=1 leaves the stall out. It calls by RTMP, or with `srt` by that.
"""
import contextlib
import itertools
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site, times = sites.Campus(folder, recorder=1), []
    lecture = site.book("physics", record="yes")
    first, second = ([url for url in lecture["keys"][kind] if url.startswith("srt:" if "srt" in sys.argv else "rtmp:")]
                     for kind in ("presenter_urls", "backup_urls"))
    sites.present(site, first[:1] + second[1:], 1)
    site.until_live(lecture)
    student = site.seat("relay-1", lecture["ticket"], "physics")
    spare, used = site.hosts["ingest-1"], site.hosts["ingest-2"]
    time.sleep(3)
    spare.kill()  # so it is known which one is on the air
    for seconds in (0.7, 0.9, 1.1, 1.7, 2, 2.3):
        spare.start()
        time.sleep(7)
        with contextlib.nullcontext() if sites.CONTROL else site.cut(spare.name, ["clients"]):
            time.sleep(seconds)
            used.kill()
        times.append(time.time())
        spare, used = used, spare
        time.sleep(1)
    time.sleep(4)
    pairs = list(itertools.pairwise(sites.pictures_of(student)))
    site.output("lecture", "end", lecture["id"])
    time.sleep(10)
    copy = sites.read_copy(site, "recorder-1", site.recordings("recorder-1", lecture["ticket"])[0])["pictures"]
    live = [min([1] + [b[1] - a[1] for a, b in pairs if at - 0.2 < b[0] < at + 3]) for at in times]
    kept = [b[0] - a[0] for a, b in itertools.pairwise(copy) if b[0] - a[0] < -9]
    return min(live) >= -9 and not kept, (f"expected no turn to go back by 10 pictures; their least steps were {live}, "
                                          f"and the recording goes back by {kept}")


sites.main(body)
