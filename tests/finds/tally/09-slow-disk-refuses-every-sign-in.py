#!/usr/bin/env python3
"""Control's disk takes 3.5 s to sync. Every sign-in is refused after 3 s."""
import importlib
import time

from rig import CONTROL, Campus, main

lms = importlib.import_module("lms")


def body(folder):
    campus = Campus(folder, lms.SETTINGS)
    platform = lms.Platform(campus)
    campus.until_live(campus.book("physics", input="test", max_mbps=0.5))
    campus.output("course", "link", "7", "--stream", "physics")
    assert platform.launch("relay-1", {}).status == 303
    campus.output("status", "--wait", "40")
    campus.hosts["control-1"].sync_takes(0 if CONTROL else 3.5)
    got = []
    for number in range(5):
        began = time.time()
        got.append((platform.launch("relay-1", {"sub": f"s{number}"}).status, round(time.time() - began, 1)))
        time.sleep(8)
    code = campus.command("status")[0]
    return all(status == 303 or took >= 10 for status, took in got), (
        f"expected a ticket, or a wait of 10 s; got (status, seconds) {got}, and `status` exited {code}")


main(body)
