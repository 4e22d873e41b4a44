#!/usr/bin/env python3
"""A lone recorder's disk for recordings is full when the lecture ends. It is stopped, given room, and started.

Its `fleet.state_dir` is on another disk, as docs/recording.md advises. `campus` takes a campus in place of a hall.
"""
import subprocess
import time

from one_lecture import Lecture, option
from sites import CONTROL, main


def body(folder):
    lecture = Lecture(folder, not option("campus"))
    recorder, place = lecture.recorder, lecture.recorder.disk / "recorder-1"
    recorder.stop()
    subprocess.check_call(f"mv {place} moved; mkdir {place}; mount -t tmpfs -o size=99m tmpfs {place};"
                          f"cp -a moved/. {place}", shell=True, cwd=folder)
    recorder.start()
    time.sleep(10)
    subprocess.run(["dd", "if=/dev/zero", f"of={place}/ballast", "bs=1M"], capture_output=True)
    time.sleep(20)
    lecture.end()
    time.sleep(3)
    if not CONTROL:
        recorder.stop()
    (place / "ballast").unlink()
    if not CONTROL:
        recorder.start()
    print(f"it runs, with room, {time.time() - lecture.ended:.0f} s after the end")
    time.sleep(20)
    lost, got = lecture.lost()
    return not lost, f"expected all {got} frames that a student got; {len(lost)} are lost, and it is {lecture.state()}"


main(body)
