#!/usr/bin/env python3
"""An export is started again while the first still runs, as by a timer or after a lost terminal.

CONTROL=1 starts the second when the first is done.
"""
import subprocess
import time

from kit import CONTROL, HOLDFAST, Campus, main


def play(campus):
    def export(name):
        return campus.start("export", HOLDFAST, "export", campus.disk(1) / lecture, "-o", campus.folder / name)

    def pictures(name):
        return subprocess.run(["ffmpeg", "-v", "quiet", "-i", campus.folder / name, "-an", "-fps_mode", "passthrough",
                               "-f", "framecrc", "-"], capture_output=True, text=True).stdout.count("\n0,")

    campus.open()
    campus.start_recorders((1,))
    lecture, _ = campus.record("physics", 40)
    begun = time.monotonic()
    assert export("alone.mp4").wait() == 0
    took, expected, outcomes = time.monotonic() - begun, pictures("alone.mp4"), []
    for number in range(5):
        first = export(f"{number}.mp4")
        first.wait() if CONTROL else time.sleep(took / 3)
        second = export(f"{number}.mp4")
        outcomes.append(((first.wait(), second.wait()), pictures(f"{number}.mp4")))
    return all(count == expected for codes, count in outcomes if 0 in codes), (
        f"expected {expected} pictures after an exit 0; the exit codes and pictures were {outcomes}")


main(Campus, play)
