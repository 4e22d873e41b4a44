"""A small campus, and students who keep joining. It builds on ../quorum/rig.py."""
import re
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent / "../quorum"))
from rig import KEYS, Hall, Student, judge, keys_of_joiners, kit, split  # noqa: E402,F401

PICTURE = "lavfi:testsrc2=s=160x90:r=30"


def campus(folder, **options):
    site = kit.Campus(folder, **({"relay": 2} | options))
    lecture = site.book("maths", input=PICTURE)
    site.until_live(lecture)
    return site, lecture


def joins(site, relays, seconds, ticket, stream="lecture"):
    """Gives each join's start, its end, its relay, and "picture", the refusal's number or how it ended."""
    seen, began = [], time.time()

    def join(relay):
        while (asked := time.time()) < began + seconds:
            student = Student(site, relay, ticket, stream)
            student.watch(4, lambda: student.frames)
            outcome = "picture" if student.frames else student.ending if student.refusal is None else student.refusal
            seen.append((round(asked - began, 1), round(time.time() - began, 1), relay, outcome))
            time.sleep(0.25)

    threads = [threading.Thread(target=join, args=(relay,)) for relay in relays]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return seen


def longest_wait(seen):
    times = [0, *(end for _, end, _, outcome in seen if outcome == "picture"), seen[-1][1]]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def refused(seen):
    return sum(isinstance(outcome, int) for *_, outcome in seen)


def name_voters(hall, voters):
    text = re.sub(r"\nvoters = .*", "", hall.file.read_text())
    hall.file.write_text(text.replace("\n[fleet]\n", f"\n[fleet]\nvoters = {voters}\n"))
