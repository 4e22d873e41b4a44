#!/usr/bin/env python3
"""A hall's presenter (blue), whose timestamps go on, stays on after `lecture end` and meets faults.

The arguments are the program, the way (direct, far, relay or two), and faults as in tape.py.
"""
import sys
import time

from tape import Hall, dns, hit, main, say, send, until


def stay_on(folder, way):
    settings = {"relays.2": 'input = "srt://0.0.0.0:9000"'} if way == "two" else {}
    hall = Hall(folder, settings, encoder=1 if way in ("direct", "far") else 2)
    urls = [hall.url + "&latency=2000000" * (way == "far")]
    urls += [hall.url.replace(dns("relay-1"), dns("relay-2")) + "&streamid=backup"] * (way == "two")
    sender = send(hall, urls, colour="blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    time.sleep(3)
    hall.output("lecture", "end")
    time.sleep(3)
    assert "has not begun" in hall.output("lecture", "list")
    return hall, sender


def body(folder):
    hall, sender = stay_on(folder, sys.argv[2])
    aired = []
    for case in sys.argv[3:]:
        fault, seconds = case.split("-")
        hit(hall, sender, fault, float(seconds))
        time.sleep(9)
        state = hall.command("lecture", "list")[1]
        say(case, state)
        if "has not begun" not in state:
            aired.append((case, hall.shown(hall.ticket, "lecture")))
            hall.output("lecture", "end")
            time.sleep(4)
    return not aired, f"expected the next class to be shown nothing; it was shown the last presenter after {aired}"


if __name__ == "__main__":
    main(body)
