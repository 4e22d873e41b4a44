#!/usr/bin/env python3
"""A recorder's whole folder is copied to one place each night, and a recording is deleted between two nights.

The disk is then restored, with its `ledger`. CONTROL=1 leaves the second night out.
"""
import shutil
import subprocess
import time

from kit import upkeep as kit


def copy(source, target):
    subprocess.run(["cp", "-aT", source, target], check=True)


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture, link = campus.record("physics")
    time.sleep(4)
    backup = campus.folder / "backup"
    copy(campus.disk(1), backup)
    campus.do("recording", "delete", lecture)
    time.sleep(3)
    if not kit.CONTROL:
        copy(campus.disk(1), backup)
    kit.stop(campus.recorders[1])
    shutil.rmtree(campus.disk(1))
    copy(backup, campus.disk(1))
    campus.start_recorders((1,))
    time.sleep(12)
    played = [campus.whole(number, link, lecture) for number in (1, 2)]
    return not any(played), (
        f"expected it to stay deleted; a student is played {played} s, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
