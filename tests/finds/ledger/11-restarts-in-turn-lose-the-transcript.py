#!/usr/bin/env python3
"""A hall's servers restart one at a time, each after `status --wait` has passed. Confirmed captions are lost."""
import itertools
import time

from kit import CONTROL, Hall, comes_true, main

LINES = 700


def body(folder):
    hall = Hall(folder, encoder=1, relay=2)
    hall.present(hall.url, redials=True)
    hall.output("status", "--wait", "40")
    token, safe = {"Authorization": f"Bearer {hall.config['access']['caption_token']}"}, set()
    for number in itertools.takewhile(lambda _: len(safe) < LINES, itertools.count()):
        text = f"This is line {number} of what the lecturer has to say on this subject today."
        if hall.fetch(f"relay-{1 + number % 2}", "/captions", text, token)[0] == 202:
            safe.add(text)
        time.sleep(0.05)

    def read():
        student = hall.seat("relay-1", hall.ticket)
        comes_true(lambda: len(student.transcript) >= LINES, 30)
        student.refusal = 0  # it leaves
        return len(safe & set(student.transcript.values()))

    assert read() == LINES
    for name in hall.roles["relay"] if CONTROL else hall.names:
        hall.hosts[name].restart()
        hall.output("status", "--wait", "60")
    kept = read()
    return kept == LINES, f"expected all {LINES} confirmed lines in the transcript; it has {kept}"


main(body)
