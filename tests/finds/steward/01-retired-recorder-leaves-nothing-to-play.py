#!/usr/bin/env python3
"""Two recorders are replaced by a new one. Each is stopped once `host retire` says that it can be.

CONTROL=1 also waits until the new one has made its copy.
"""
import time

from rig import NEW, Campus, kit, plays, record


def body(folder):
    campus = Campus(folder, NEW, recorder=3, later=["recorder-3"])
    ticket = record(campus, "law", 90, input="lavfi:testsrc=s=1280x720:r=30")["ticket"]
    campus.hosts["recorder-3"].start()
    kit.until("the new host", lambda: campus.states().get("recorder-3") == "up")
    for name in ("recorder-1", "recorder-2"):
        kit.until("its retirement", lambda: campus.command("host", "retire", name)[0] == 0)
    if kit.CONTROL:
        kit.until("the copy", lambda: plays(campus, "recorder-3", ticket), 120)
    for name in ("recorder-1", "recorder-2"):
        campus.hosts[name].stop()
    stopped = time.monotonic()
    offered = [each["seconds"] for each in campus.recordings("recorder-3", ticket)]
    status = campus.command("status")[0]
    kit.until("the copy", lambda: plays(campus, "recorder-3", ticket), 120)
    waited = time.monotonic() - stopped
    return waited < 2, (f"expected the recording to play once the old hosts could be stopped; a student was offered "
                        f"{offered} s, `status` exited {status}, and it was whole after {waited:.0f} s")


kit.main(body)
