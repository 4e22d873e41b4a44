#!/usr/bin/env python3
"""A presenter's machine goes off the air with no goodbye, when its stamps are just under one hour. The operator ends
the lecture. 20 s later the next presenter calls, with a program whose stamps begin at one hour.

CONTROL=1 lets those begin at zero.
"""
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(sys.argv[1]).absolute().parents[1] / "tests/finds/podium"))
from kit import CONTROL, Hall, comes_true, main, until  # noqa: E402


def body(folder):
    hall = Hall(folder)

    def present(first_stamp_s):
        return subprocess.Popen(
            ("ffmpeg -v error -re -f lavfi -i testsrc2=s=256x144 -re -f lavfi -i sine -c:v libx264 -tune zerolatency "
             f"-g 15 -c:a aac -output_ts_offset {first_stamp_s} -f mpegts {hall.url}").split(),
            stdin=subprocess.DEVNULL)

    def has_begun():
        return "has begun" in hall.output("lecture", "list")
    last = present(3585)
    until("the lecture", has_begun, 10)
    time.sleep(3)
    last.kill()
    time.sleep(8)
    hall.output("lecture", "end")
    time.sleep(20)
    student = hall.seat("relay-2", hall.ticket)
    following = present(0 if CONTROL else 3600)
    is_right = bool(comes_true(lambda: has_begun() and student.frames, 25))
    assert following.poll() is None
    return is_right, (f"expected the next lecture to begin; a student got {len(student.frames)} frames, `status` exits "
                      f"{hall.command('status')[0]}, and the list says: {hall.output('lecture', 'list')!r}")


main(body)
