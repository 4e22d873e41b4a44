#!/usr/bin/env python3
"""A campus's only recorder has no byte left, and a recorded lecture is booked for later that day.

CONTROL=1 leaves it room, and expects green.
"""
import contextlib
import subprocess
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.disk(1).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", campus.disk(1)], check=True)
    campus.start_recorders((1,))
    campus.record("physics")
    campus.book("chemistry", "--record", start=3600, end=7200)
    time.sleep(5)
    if not kit.CONTROL:
        with contextlib.suppress(OSError):
            (campus.disk(1) / "filler").write_bytes(bytes(17 << 20))
    time.sleep(70)
    codes = []
    for _ in range(10):
        codes.append(campus.run("status")[0])
        time.sleep(1)
    doctor = [" ".join(line.split()) for line in campus.run("doctor")[1].splitlines() if "recorder" in line]
    return codes.count(0 if kit.CONTROL else 1) > 5, (
        f"expected `status` to exit {0 if kit.CONTROL else 1}; after 70 s it gave {codes}, and `doctor` has {doctor}")


kit.main(kit.Campus, play)
