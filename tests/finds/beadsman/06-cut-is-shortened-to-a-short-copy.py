#!/usr/bin/env python3
"""0:10 to 0:40 is cut while the only recorder that answers has just returned, with 12 s. CONTROL=1 keeps both up.

SLOW=1 keeps both up, and holds their coders still from 12 s on, as a busy host would.
"""
import os
import signal

import kit
import tapes

SLOW = os.environ.get("SLOW") == "1"


def play(campus):
    campus.begin()
    campus.until_long(12)
    held = set()
    if SLOW:
        for _ in range(330):
            for pid in {*campus.coders(1), *campus.coders(2)} - held:
                os.kill(pid, signal.SIGSTOP)
                held.add(pid)
            kit.time.sleep(0.1)
    elif kit.CONTROL:
        campus.until_long(45)
    else:
        campus.kill(campus.recorders[2])
        campus.until_long(45, [1])
        campus.kill(campus.recorders[1])
        campus.serve_recorder(2)
    said = campus.do("recording", "cut", campus.lecture, "0:10", "0:40")
    for pid in held & {*campus.coders(1), *campus.coders(2)}:
        os.kill(pid, signal.SIGCONT)
    if campus.recorders[1].poll() is not None:
        campus.serve_recorder(1)
    campus.do("lecture", "end", campus.lecture)
    campus.until_ready()
    played = campus.played(1)
    return "Cut on" not in said or not any(15 < each < 38 for each in played), (
        f"students are played {tapes.spans(played)}, and the cuts are {campus.listed(1)['cuts']}")


kit.main(tapes.Campus, play)
