#!/usr/bin/env python3
"""Give `old=PROGRAM`, of 0.7.0. The recorder is upgraded in a lecture that has had a pause. The control has none."""
import time

from campus import CONTROL, Campus, hall, main, spans, urls


def body(folder):
    site = Campus(folder, recorder=1)
    lecture = site.book("law", record="yes")
    hall(site, urls(lecture, "srt:"))
    site.until_live(lecture)
    origin = time.time()
    site.upgrade("control-1", "agent-1", "agent-2")
    for verb in [] if CONTROL else ["no-record", "record"]:
        site.output("lecture", verb, lecture["id"])
        time.sleep(6)
    site.upgrade("recorder-1")
    time.sleep(25)
    ended = time.time()
    site.output("lecture", "end", lecture["id"])
    time.sleep(20)
    kept, state = site.replay(lecture, "recorder-1")[0], site.command("recording", "list")[1].split()[1]
    return kept[-1] > ended - 3 or state != "ready", (
        f"expected all of {ended - origin:.0f} s, or to be told; it has {spans(kept, origin)} and is {state};"
        f" status gives {site.command('status')[0]}")


main(body)
