#!/usr/bin/env python3
"""A retired relay stands still for 40 s, and control is restarted meanwhile. The relay is never started again.

CONTROL=1 does not restart control.
"""
import signal
import time

from rig import kit, signal_host


def body(folder):
    campus = kit.Campus(folder, relays=4)
    kit.until("the retirement", lambda: campus.holdfast("host", "retire", "relay-4")[0] == 0)
    signal_host(campus, "relay-4", signal.SIGSTOP)
    time.sleep(3)
    if not kit.CONTROL:
        campus.restart("control")
    time.sleep(37)
    signal_host(campus, "relay-4", signal.SIGCONT)
    time.sleep(5)
    for stream in ("law", "art"):
        campus.book(stream)
    time.sleep(3)
    row = " ".join(" ".join(line for line in campus.must("host", "list").splitlines() if "relay-4" in line).split())
    return not row or "retired" in row, f"expected relay-4 to stay retired; the list has: {row}"


kit.main(body)
