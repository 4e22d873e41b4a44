#!/usr/bin/env python3
"""The presenter's page meets faults that straddle the end of a pause. Each further argument is FAULT-SECONDS."""
import contextlib
import sys
import threading
import time

from places import Browser, Campus, address, kit, main, say
from tape import hit, read_copy


def disturb(campus, fault, seconds):
    if fault == "freeze":
        kit.shell("kill -STOP $(ip netns pids first)")
        time.sleep(seconds)
        kit.shell("kill -CONT $(ip netns pids first)")
    else:
        hit(campus, None, fault, seconds)


def body(folder):
    campus = Campus(folder, ingest=1, recorder=1)
    lecture = campus.book("physics", record="yes")
    page = Browser(campus, "first", address(lecture, "page"), "#ff0000").share()
    began, pauses = time.time(), []
    time.sleep(5)
    for case in sys.argv[2:]:
        fault, seconds = case.split("-")
        campus.api("/lectures", lecture["fields"] | {"record": "no"})
        off = time.time() - began
        time.sleep(4)
        fault = threading.Thread(target=disturb, args=(campus, fault, float(seconds)))
        fault.start()
        time.sleep(2)
        pauses.append((case, off, time.time() - began))
        campus.api("/lectures", lecture["fields"] | {"record": "yes"})
        fault.join()
        time.sleep(8)
        with contextlib.suppress(AssertionError):
            say(case, page.state(), campus.shown(lecture["ticket"], "physics"))
    campus.output("lecture", "end", lecture["id"])
    times, last = [], -10000
    for clock in read_copy(campus, lecture["ticket"])[0]:
        last += (clock - int(began * 1000) - last + 5000) % 65536 - 5000
        times.append(last / 1000)
    say("from pauses:", sorted({(case, each) for case, off, on in pauses for each in times if off < each < on}))
    private = {case for case, off, on in pauses for each in times if off < each < on}
    for case, off, on in pauses:
        say(case, f"goes on {min([each for each in times if each > off] or [999]) - on:+.1f} s after the switch")
    return not private, f"expected no picture from a pause; there are some from {sorted(private)}"


if __name__ == "__main__":
    main(body)
