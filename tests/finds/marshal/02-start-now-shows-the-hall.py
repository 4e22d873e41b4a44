#!/usr/bin/env python3
"""The hall has the last class, and calls both ingest hosts. The next presenter presses Start now, ten minutes early,
while the hall's ingest host does not hear control. In the control it does. With `old=PROGRAM` that host is of 0.7.0."""
import contextlib
import time

from campus import CONTROL, OPTIONS, Campus, hall, main, seen, spans, urls


def body(folder):
    site = Campus(folder, recorder=1)
    if "old" in OPTIONS:
        site.upgrade(*(name for name in site.names if CONTROL or name != "ingest-1"))
    lecture = site.book_at("law", int(time.time()) + 600, record="yes")
    hall(site, urls(lecture, "srt:"), [(0, 2**32)])
    site.until_ready(lecture)
    student = site.seat("relay-3", lecture["ticket"], "law")
    time.sleep(5)
    with contextlib.nullcontext() if CONTROL or "old" in OPTIONS else site.cut("ingest-1", ["control-1"]):
        pressed = time.time()
        site.api(f"/lectures/{lecture['id']}/start-page", "")  # as the second ingest host passes it on
        time.sleep(15)
    live, (kept, loud, _) = seen(student), site.replay(lecture, "recorder-1")
    return not (live or kept), (f"expected nothing of the hall; shown {spans(live, pressed)},"
                                f" recorded {spans(kept, pressed)}, with {loud} s of its sound")


main(body)
