#!/usr/bin/env python3
"""One pool host's clock is ahead for 2 s. A hall's camera is then shown and recorded 14 minutes before its hour."""
import time

from rig import CONTROL, Campus, iso, main, set_clock, student


def body(folder):
    campus = Campus(folder, recorder=1)
    lecture = campus.book("physics", input="lavfi:color=red:s=256x144:r=30", record="yes",
                          **{"from": iso(time.time() + 14 * 60), "until": iso(time.time() + 104 * 60)})
    time.sleep(4)
    set_clock("agent-1", 0 if CONTROL else 3600)
    time.sleep(2)
    set_clock("agent-1", 0)
    time.sleep(15)
    shown = student.Student(campus, "relay-1", lecture["ticket"], "physics").watch(12).colours().count("red")
    kept = sum(each["seconds"] for each in campus.recordings("recorder-1", lecture["ticket"]))
    return shown == kept == 0, (f"expected nothing of the camera before its hour; a student got {shown} pictures, and "
                                f"the recording has {kept} s")


main(body)
