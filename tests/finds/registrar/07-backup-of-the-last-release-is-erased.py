#!/usr/bin/env python3
"""A folder is backed up under 0.6.0, which FORMER names. After the upgrade its recording is deleted, and the backup is
put on a recorder's new disk.

CONTROL=1 starts the recorder once with the empty disk first.
"""
import os
import shutil
import time

from rig import Campus, kit


def play(campus):
    campus.program = os.environ["FORMER"]
    campus.open(recorders=[1, 2])
    lecture, link = campus.record("law")
    backup = shutil.copytree(campus.disk(1) / lecture, campus.folder / "backup")
    campus.upgrade()
    campus.do("recording", "delete", lecture)

    kit.stop(campus.recorders[1])
    shutil.rmtree(campus.disk(1))
    if kit.CONTROL:
        campus.start_recorders([1])
        kit.stop(campus.recorders[1])
    shutil.copytree(backup, campus.disk(1) / lecture, dirs_exist_ok=True)
    campus.start_recorders([1])
    time.sleep(15)
    saved = kit.frames_in(backup)
    kept = [len(saved & kit.frames_in(campus.disk(number) / lecture)) for number in (1, 2)]
    return min(kept) == len(saved), (f"expected the backup's {len(saved)} frames at both recorders; they have {kept}, "
                                     f"and a student is offered {campus.whole(1, link, lecture)} s")


kit.main(Campus, play)
