#!/usr/bin/env python3
"""A deletion fails at recorder 2, whose disk is read-only just then. The operator mends that, and deletes it again.

Recorder 2 is restarted some time later. CONTROL=1 leaves the disk writable.
"""
import subprocess
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    disk = campus.disk(2)
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
    campus.start_recorders((1, 2))
    lecture, link = campus.record("physics")
    time.sleep(5)
    if not kit.CONTROL:
        kit.until("a read-only disk", lambda: subprocess.call(["mount", "-o", "remount,ro", disk]) == 0)
    print(campus.run("recording", "delete", lecture))
    subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
    told = campus.run("recording", "delete", lecture)
    time.sleep(10)
    left = len(kit.frames_in(disk / lecture))
    kit.stop(campus.recorders[2])
    campus.start_recorders((2,))
    time.sleep(15)
    played = [campus.whole(number, link, lecture) for number in (1, 2)]
    return told[0] != 0 or not (left or any(played)), (
        f"the repeat gave {told}; expected nothing left; recorder 2 kept {left} frames, and after its restart a "
        f"student is played {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
