#!/usr/bin/env python3
"""A lone recorder dies halfway. Recording is turned off just before the end, and the recorder is back 45 s later."""
import subprocess
import time

from one_lecture import Lecture
from sites import CONTROL, main


def body(folder):
    lecture = Lecture(folder, False)
    time.sleep(15)
    lecture.recorder.kill()
    time.sleep(20)
    if not CONTROL:
        lecture.switch("no")
    public_until = time.time() - 1.5
    time.sleep(3)
    lecture.end()
    time.sleep(45)
    lecture.recorder.start()
    time.sleep(25)
    lost = sum(at < public_until for at in lecture.lost()[0])
    code = subprocess.run([lecture.site.program, "export", lecture.recorder.disk / "recorder-1" / lecture.id, "-o",
                           folder / "out.mp4"], capture_output=True).returncode
    expected, got = ("damaged", 3) if lost else ("ready", 0), (lecture.state(), code)
    return got == expected, f"with {lost} public frames lost, expected state and export's exit {expected}; got {got}"


main(body)
