#!/usr/bin/env python3
"""A presenter makes a sound check 13 minutes before the hour, and hangs up. The lecture is then given a camera.

CONTROL=1 has no sound check.
"""
import time

from rig import RED, change, kit


def body(folder):
    campus = kit.Campus(folder, agents=2, ingests=1)
    lecture = campus.book("law", start=800)
    kit.until("its opening", lambda: lecture.news()["state"] == "open")
    if not kit.CONTROL:
        hall = campus.start("hall", *("ffmpeg -v error -re -f lavfi -i testsrc2=s=256x144 -re -f lavfi -i sine "
                                      "-c:v libx264 -tune zerolatency -g 15 -f mpegts").split(), lecture.srt)
        kit.until("the sound check", lambda: lecture.news()["state"] == "live")
        time.sleep(6)
        hall.terminate()
        time.sleep(4)
    campus.must("status", "--wait", 60)
    code, text = change(lecture, "--input", RED)
    assert code == 0, text
    time.sleep(15)
    code, text = campus.holdfast("status", "--wait", 30)
    alarms = [" ".join(line.split()) for line in text.splitlines() if " bad" in line]
    return code == 0, f"expected `status` to exit 0 while the camera awaits its hour; came {code}: {alarms}"


kit.main(body)
