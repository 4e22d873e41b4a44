#!/usr/bin/env python3
"""After going back to 0.6.0 and upgrading again, a deletion that one recorder had missed is undone on both.

FORMER is the path of the `holdfast` of 0.6.0.
"""
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "../steward"))
from rig import NEW, OLD, Campus, kit, plays, record  # noqa: E402


def body(folder):
    assert OLD, "set FORMER"
    campus = Campus(folder, OLD, recorder=2)
    first, second = campus.hosts["recorder-1"], campus.hosts["recorder-2"]

    def change_to(version, running):
        campus.install(version)
        for host in running:
            host.stop()
        for host in campus.hosts.values():
            host.start()
        campus.output("status", "--wait", "60")

    if not kit.CONTROL:
        change_to(NEW, campus.hosts.values())
        change_to(OLD, campus.hosts.values())
    lecture = record(campus, "physics", 5, max_mbps=1)
    ages = second.disk / "recorder-2/ages"
    kit.until("a minute's run", lambda: ages.exists() and lecture["id"] in ages.read_text(), 130)
    second.stop()
    answer = campus.command("recording", "delete", lecture["id"])[1]
    assert "Deleted on recorder-1" in answer and "others will delete it" in answer, answer
    change_to(NEW, [host for host in campus.hosts.values() if host is not second])
    time.sleep(15)
    servers = [host.name for host in (first, second) if plays(campus, host.name, lecture["ticket"])]
    return not servers, f"expected no recorder to play the deleted recording; these do: {servers}"


kit.main(body)
