#!/usr/bin/env python3
"""A hall calls early, with an SRT latency of 4 s. The control has the default."""
import time

from campus import CONTROL, Campus, hall, main, seen, sleep_until, spans, urls


def body(folder):
    site, start = Campus(folder, recorder=1), int(time.time()) + 20
    lecture = site.book_at("law", start, record="yes")
    site.until_ready(lecture)
    hall(site, urls(lecture, "srt:")[:1], [(0, start - 0.2)], "" if CONTROL else "&latency=4000000")
    student = site.seat("relay-3", lecture["ticket"], "law")
    sleep_until(start + 15)
    live, (kept, loud, _) = seen(student), site.replay(lecture, "recorder-1")
    return min(live + kept) > start - 0.1 and not loud, (
        f"expected nothing from before the start; shown {spans(live, start)}, recorded {spans(kept, start)},"
        f" with {loud} s of earlier sound")


main(body)
