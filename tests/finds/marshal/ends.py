#!/usr/bin/env python3
"""ends.py HOLDFAST [way=srt|rtmp] [rounds=3]

Four lectures with two outputs each are ended, some seconds after an ingest host stood still. None may go back.
"""
import itertools
import signal
import time

from campus import OPTIONS, Campus, hall, main, sites, urls


def body(folder):
    site, steps = Campus(folder, recorder=0), []
    for count in range(int(OPTIONS.get("rounds", 3))):
        lectures = [site.book(f"s{count}-{each}") for each in range(4)]
        halls = [hall(site, urls(lecture, OPTIONS.get("way", "rtmp") + ":")) for lecture in lectures]
        for lecture in lectures:
            site.until_live(lecture)
        students = [site.seat("relay-3", lecture["ticket"], lecture["stream"], 40) for lecture in lectures]
        for number, seconds in (signal.SIGSTOP, 1 + count % 3), (signal.SIGCONT, 7):
            site.hosts["ingest-1"].signal(number)
            time.sleep(seconds)
        for lecture in lectures:
            site.api(f"/lectures/{lecture['id']}/end", "")
        time.sleep(3)
        for sender, student in zip(halls, students):
            sender.kill()
            numbers = [number for _, number, _ in sites.pictures_of(student)]
            steps.append(min((b - a + 2**15) % 2**16 - 2**15 for a, b in itertools.pairwise(numbers)))
            if steps[-1] < 0:
                print([(at - len(numbers), a, b) for at, (a, b) in enumerate(itertools.pairwise(numbers)) if b < a],
                      numbers[-30:])
    return min(steps) >= 0, f"expected no step back; the least steps were {steps}"


main(body)
