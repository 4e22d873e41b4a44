#!/usr/bin/env python3
"""A deleted recording is restored without `copy-N`, as the manual allows, to a recorder that has a library.

A sparse file of 4 GB in an older recording's copy stands for that library. CONTROL=1 leaves it out.
"""
import shutil
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1,))
    older, _ = campus.record("physics", 2)
    campus.zero = int(time.time())
    lecture, link = campus.record("physics", 2)
    kit.until("its state", lambda: "ready" in campus.row(lecture))
    time.sleep(3)
    folder, backup = campus.disk(1) / lecture, campus.folder / "backup"
    shutil.copytree(folder, backup, ignore=shutil.ignore_patterns("copy-*"))
    campus.do("recording", "delete", lecture)
    time.sleep(2)
    kit.stop(campus.recorders[1])
    if not kit.CONTROL:
        with (max((campus.disk(1) / older).glob("copy-*")) / "ballast").open("wb") as ballast:
            ballast.truncate(4 << 30)
    shutil.copytree(backup, folder, dirs_exist_ok=True)
    campus.start_recorders((1,))
    played = kit.wait(lambda: campus.whole(1, link, lecture), 90)
    answers = [kit.fetch(campus.site(1) + each["url"] + "index.m3u8")[0] for each in campus.offered(1, link)
               if each["lecture"] == lecture]
    return bool(played), (
        f"expected it to play within 90 s; it plays {played} s, its playlist gives {answers}, `status` exits "
        f"{campus.run('status')[0]}, and the list has {campus.row(lecture)!r}")


kit.main(kit.Campus, play)
