#!/usr/bin/env python3
"""A presenter's program with two RTMP outputs freezes twice, and is started anew beside the frozen ones.

CONTROL=1 kills those.
"""
import signal
import time

from campus_kit import CONTROL, RTMP, Campus, Student, comes_true, main, until


def body(folder):
    campus = Campus(folder, ingests=1, hosts=RTMP)
    lecture = campus.book("physics")
    lecture.until_encoders_run()
    student = Student(lecture.ticket, "physics")

    def present():
        return campus.start(
            "hall", *("ffmpeg -v error -re -f lavfi -i testsrc2=s=256x144 -re -f lavfi -i sine -map 0 -map 1 "
                      "-c:v libx264 -tune zerolatency -g 15 -c:a aac -flags +global_header -f tee").split(),
            f"[f=flv]{lecture.rtmp}|[f=flv]{lecture.rtmp.replace('?', '-backup?')}")

    def is_live():
        return student.sources and student.sources[-1][1] == "live"
    for _ in range(2):
        program = present()
        until("a live lecture", is_live)
        time.sleep(2)
        program.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
        time.sleep(15)
    time.sleep(45)
    assert not is_live()
    program = present()
    is_right = comes_true(is_live, 20)
    return is_right, ("expected the third start to go live, a minute after the last frozen call's last byte; the "
                      f"student is told {student.sources[-1][1]}: {program.log.read_text().splitlines()[:1]}")


main(body)
