#!/usr/bin/env python3
"""shelf.py HOLDFAST CASE [OLD_HOLDFAST]: missing copies and full disks, in folders of this or an older release."""
import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../upkeep"))
import kit  # noqa: E402


def look(campus, lecture, link, when):
    whole = [campus.whole(number, link, lecture) for number in campus.recorders]
    print(when, whole, campus.row(lecture), "status", campus.run("status")[0], flush=True)
    return whole[0]


def fill(campus):
    with contextlib.suppress(OSError):
        (campus.disk(1) / "filler").write_bytes(bytes(33 << 20))


def small_disk(campus):
    campus.disk(1).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", campus.disk(1)], check=True)


def old(campus):
    program, kit.HOLDFAST = kit.HOLDFAST, Path(sys.argv[3])
    campus.open()
    campus.start_recorders((1,))
    kept, bare = campus.record("law", 2), campus.record("physics", 2)
    time.sleep(4)
    kit.stop(campus.recorders[1])
    kit.HOLDFAST = program
    for copy in (campus.disk(1) / bare[0]).glob("copy-*"):
        shutil.rmtree(copy)
    campus.recorder(1)
    for _ in range(4):
        came = [look(campus, *each, "after the upgrade") for each in (kept, bare)]
        time.sleep(3)
    return all(came), str(sorted(str(each)[-24:] for each in campus.disk(1).glob("*/*/copy-*")))


def retire(campus):
    campus.open()
    small_disk(campus)
    campus.start_recorders((1,))
    made = campus.record("law", 2)
    time.sleep(4)
    fill(campus)
    time.sleep(55)
    look(campus, *made, "full")
    campus.start_recorders((2,))
    came = campus.run("host", "retire", "recorder-1")
    look(campus, *made, "retired")
    return came[0] == 0, str(came)


def room(campus):
    campus.open()
    small_disk(campus)
    campus.start_recorders((1,))
    made, other = campus.record("law", 2), campus.record("physics", 2)
    time.sleep(4)
    kit.stop(campus.recorders[1])
    for copy in (campus.disk(1) / other[0]).glob("copy-*"):
        shutil.rmtree(copy)
    fill(campus)
    campus.recorder(1)
    time.sleep(8)
    look(campus, *made, "full"), look(campus, *other, "full, with no copy")
    time.sleep(58)
    print(campus.run("recording", "delete", made[0]))
    (campus.disk(1) / "filler").unlink()
    for _ in range(5):
        time.sleep(4)
        came = look(campus, *other, "room")
    return came, campus.run("status")[1]


kit.main(kit.Campus, globals()[sys.argv[2]])
