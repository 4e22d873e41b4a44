#!/usr/bin/env python3
"""Recorder 1 dies in a pause. Recorder 2 has the whole lecture, but its folder has lost `recording.json`.

Both folders are exported together. The picture is blue after the pause. CONTROL=1 leaves the note.
"""
import shutil
import signal
import time

import clocks
from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    lecture = campus.book("physics", "--record", "--input", clocks.RED)
    campus.grow(2, lecture, 5)
    campus.book("physics", "--no-record")
    time.sleep(4)
    kit.stop(campus.recorders[1], signal.SIGKILL)
    campus.book("physics", "--input", clocks.BLUE)
    time.sleep(3)
    campus.book("physics", "--record")
    time.sleep(15)
    campus.do("lecture", "end", lecture)
    kit.until("its end", (campus.disk(2) / lecture / "ended").exists)
    whole = shutil.copytree(campus.disk(2) / lecture, campus.folder / "whole", ignore=shutil.ignore_patterns("copy-*"))
    if not kit.CONTROL:
        (whole / "recording.json").unlink()
    alone, both = clocks.colours(campus, whole), clocks.colours(campus, whole, campus.disk(1) / lecture)
    return both[1].count("B") >= alone[1].count("B") - 3, (
        f"expected no less from both folders than from one; (exit, seconds) are {alone} for one, and {both} for both")


kit.main(kit.Campus, play)
