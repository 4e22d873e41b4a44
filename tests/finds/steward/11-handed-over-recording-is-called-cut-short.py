#!/usr/bin/env python3
"""A recorder is replaced, and is stopped as soon as `host retire` says that it can be. Each recorder visits the other
every 2 s, and the bug needs the old one to come about a second after the new. A restart sets that phase.

CONTROL=1 stops it 5 s later.
"""
import subprocess
import time

from rig import NEW, Campus, kit, record
from student import read_archive


def body(folder):
    campus = Campus(folder, NEW, recorder=2, later=["recorder-2"])
    lecture = record(campus, "law", 5)
    campus.hosts["recorder-1"].stop()
    campus.hosts["recorder-2"].start()
    time.sleep(0.7)
    campus.hosts["recorder-1"].start()
    campus.output("host", "retire", "recorder-1")
    time.sleep(5 if kit.CONTROL else 0)
    campus.hosts["recorder-1"].stop()
    time.sleep(5)
    export = subprocess.run([NEW, "export", campus.hosts["recorder-2"].disk / "recorder-2" / lecture["id"], "-o",
                             folder / "law.mp4"])
    had, kept = (read_archive(campus.hosts[name].disk / name / lecture["id"]) for name in campus.roles["recorder"])
    assert had == kept
    return export.returncode == 0, f"expected `export` of the whole archive to exit 0; it exited {export.returncode}"


kit.main(body)
