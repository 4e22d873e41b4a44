#!/usr/bin/env python3
"""Recorder 2's disk drops out under the running recorder, which says that it fails. Recorder 1 is then retired.

A sound recorder 3 stands by. CONTROL=1 leaves the disk alone.
"""
import subprocess
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture, link = campus.record("physics")
    campus.start_recorders((3,))
    time.sleep(10)
    if not kit.CONTROL:
        # What is left of a disk that has gone is its mount point: empty, and not the recorder's to write.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", campus.disk(2)], check=True)
        kit.until("its fault", lambda: any("fault" in each for each in campus.api("/hosts")["hosts"]))
    time.sleep(20)
    print(campus.run("status")[1], campus.row(lecture), sep="\n")
    code, text = campus.run("host", "retire", "recorder-1")
    if code == 0:
        kit.stop(campus.recorders[1])
    time.sleep(10)
    played = {number: campus.whole(number, link, lecture) for number in (1, 2, 3)}
    return any(played.values()), (
        f"expected a recorder that plays it; `host retire` gave {code} and {text.splitlines()[-1]!r}, "
        f"the recorders play {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
