#!/usr/bin/env python3
"""One of a hall's two RTMP outputs stalls for 1.3 s. The other is lost 2 s later, and the picture goes back."""
import itertools
import sys
import time

from rig import CONTROL, PairedCampus, main, pictures, present_by_rtmp

CALM = float([*sys.argv, 2][2])


def body(folder):
    campus = PairedCampus(folder, {"ingest": 'rtmp_listen = "0.0.0.0:1935"'}, ingest=2)
    lecture = campus.book("physics")
    present_by_rtmp(campus, lecture["keys"])
    campus.until_live(lecture)
    watcher = campus.seat("relay-1", lecture["ticket"], "physics")
    time.sleep(8)
    if not CONTROL:
        with campus.cut("ingest-1", ["clients"]):
            time.sleep(1.3)
    time.sleep(CALM)
    campus.hosts["ingest-2"].kill()
    lost_at = time.time()
    time.sleep(12)
    steps = [(round(at - lost_at, 1), b - a) for (_, a), (at, b) in itertools.pairwise(pictures(watcher))
             if abs(b - a) > 9]
    return not steps, f"expected no step of over 0.3 s; got (seconds after the loss, pictures) {steps}"


main(body)
