#!/usr/bin/env python3
"""One hall sends to two recorded lectures, back to back, and control dies just before the change.
In the control it lives."""
import time

from campus import CONTROL, Campus, hall, iso, main, seen, sleep_until, spans, urls


def body(folder):
    site, change = Campus(folder, recorder=1), int(time.time()) + 25
    lectures = {"clinic": site.book_at("clinic", change - 100, until=iso(change), record="yes"),
                "law": site.book_at("law", change, record="yes")}
    for lecture in lectures.values():
        site.until_ready(lecture)
    hall(site, [urls(lecture, "srt:")[0] for lecture in lectures.values()])
    students = {name: site.seat("relay-3", lecture["ticket"], name) for name, lecture in lectures.items()}
    sleep_until(change - 2)
    if not CONTROL:
        site.hosts["control-1"].kill()
    sleep_until(change + 25)
    times = {}
    for name, lecture in lectures.items():
        live, kept = seen(students[name]), site.replay(lecture, "recorder-1")[0]
        print(f"{name}: shown {spans(live, change)}, recorded {spans(kept, change)}")
        times[name] = live + kept
    return max(times["clinic"]) < change + 2 and min(times["law"]) > change - 0.1, "expected the change at 0"


main(body)
