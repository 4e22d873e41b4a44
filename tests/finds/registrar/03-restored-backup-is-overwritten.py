#!/usr/bin/env python3
"""A paused recording is backed up, deleted, and turned on again. After the lecture its folder is restored.

CONTROL=1 deletes it after the lecture's end, and not in the pause.
"""
import shutil
import time

from rig import Campus, kit


def play(campus):
    campus.open(agents=[1], recorders=[1, 2])
    lecture = campus.book("law", "--record", "--input", kit.PICTURE)
    link, folder, backup = campus.ticket("--stream", "law"), campus.disk(1) / lecture, campus.folder / "backup"
    campus.grow(1, lecture, 15)
    campus.book("law", "--no-record")
    kit.until("the pause", lambda: "paused" in campus.row(lecture))
    time.sleep(4)
    shutil.copytree(folder, backup, ignore=shutil.ignore_patterns("copy-*"))
    if not kit.CONTROL:
        campus.do("recording", "delete", lecture)
    time.sleep(4)
    campus.book("law", "--record")
    campus.grow(1, lecture, 3)
    campus.do("lecture", "end", lecture)
    kit.until("the copy", lambda: campus.whole(2, link, lecture))
    if kit.CONTROL:
        campus.do("recording", "delete", lecture)

    kit.stop(campus.recorders[1])
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    campus.start_recorders([1])
    time.sleep(20)
    saved = kit.frames_in(backup)
    kept = [len(saved & kit.frames_in(campus.disk(number) / lecture)) for number in (1, 2)]
    seconds = campus.whole(1, link, lecture)
    return min(kept) > 0.9 * len(saved) and seconds > 10, (
        f"expected the backup's {len(saved)} frames at both recorders; they have {kept}, a student is offered "
        f"{seconds} s, and the list says '{campus.row(lecture)}'")


kit.main(Campus, play)
