#!/usr/bin/env python3
"""The pool's hosts stand still from 3 s before a lecture's start until 1 s after it. In the control they do not."""
import signal
import time

from campus import CONTROL, Campus, hall, main, seen, sleep_until, spans, urls


def body(folder):
    site, start = Campus(folder, recorder=1), int(time.time()) + 20
    lecture = site.book_at("law", start, record="yes")
    site.until_ready(lecture)
    hall(site, urls(lecture, "srt:")[:1], [(0, start - 0.2)])
    student = site.seat("relay-3", lecture["ticket"], "law")
    for at, number in [] if CONTROL else [(-3, signal.SIGSTOP), (1, signal.SIGCONT)]:
        sleep_until(start + at)
        for name in site.roles["agent"]:
            site.hosts[name].signal(number)
    sleep_until(start + 12)
    live, (kept, loud, _) = seen(student), site.replay(lecture, "recorder-1")
    return min(live + kept) > start - 0.1 and not loud, (
        f"expected nothing from before the start; shown {spans(live, start)}, recorded {spans(kept, start)}")


main(body)
