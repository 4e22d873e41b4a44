#!/usr/bin/env python3
"""Recording is turned on again just before the lecture is ended. No host fails."""
import subprocess
import time

from one_lecture import Lecture
from sites import CONTROL, main


def body(folder):
    lecture = Lecture(folder, False, recorder=2)
    time.sleep(8)
    lecture.switch("no")
    time.sleep(15)
    lecture.switch("yes")
    time.sleep(3 * CONTROL)
    lecture.site.api(f"/lectures/{lecture.id}/end", "")
    time.sleep(25)
    done = subprocess.run([lecture.site.program, "export", lecture.recorder.disk / "recorder-1" / lecture.id, "-o",
                           folder / "out.mp4"], capture_output=True, text=True)
    got = lecture.state(), done.returncode
    return got == ("ready", 0), f"expected the state and export's exit ('ready', 0); got {got} {done.stderr.strip()}"


main(body)
