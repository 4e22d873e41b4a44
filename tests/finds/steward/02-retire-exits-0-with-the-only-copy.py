#!/usr/bin/env python3
"""`host retire` is run until it exits 0, as the manual says. The recorder with the only copy reboots meanwhile.

CONTROL=1 leaves out the reboot.
"""
import threading

from rig import NEW, Campus, kit, plays


def body(folder):
    campus = Campus(folder, NEW, recorder=1)
    lecture = campus.book("law", record="yes", input="lavfi:testsrc=s=320x180")
    kit.until("the recording", lambda: campus.recordings("recorder-1", lecture["ticket"]))
    campus.output("lecture", "end", lecture["id"])
    kit.until("its copy", lambda: plays(campus, "recorder-1", lecture["ticket"]))
    if not kit.CONTROL:
        threading.Timer(5, campus.hosts["recorder-1"].stop).start()
        threading.Timer(15, campus.hosts["recorder-1"].start).start()
    code, text = campus.command("host", "retire", "recorder-1")
    return code == 1, f"expected exit 1, since no other recorder has it; got {code}: {text.splitlines()[-1]}"


kit.main(body)
