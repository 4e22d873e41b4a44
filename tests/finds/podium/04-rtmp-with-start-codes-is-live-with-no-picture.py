#!/usr/bin/env python3
"""An RTMP encoder parts its H.264 units with start codes in place of lengths. It is called live, and nothing moves.

CONTROL=1 sends lengths.
"""
import time

from campus_kit import CONTROL, RTMP, Campus, Student, main
from publisher import PICTURE, make_tags, measure, publish


def with_start_codes(data):
    changed, at = bytearray(data), 5
    while at < len(data):
        changed[at:at + 4] = b"\0\0\0\1"
        at += 4 + int.from_bytes(data[at:at + 4], "big")
    return bytes(changed)


def body(folder):
    tags = [(kind, ms, with_start_codes(data) if kind == PICTURE and data[1] == 1 and not CONTROL else data)
            for kind, ms, data in make_tags(folder / "sent.flv")]
    lecture = Campus(folder, ingests=1, recorders=1, hosts=RTMP).book("physics", record="yes")
    lecture.until_encoders_run()
    time.sleep(2)
    student = Student(lecture.ticket, "physics")
    call = publish(lecture, tags)
    told = [state for _, state in student.sources]
    came = measure(lecture.export(), folder / "sent.flv")
    return ("hung up" in call or came["moving s"] > 9,
            f"expected a hang-up or a moving picture; the call was {call}, a student was told {told}, and came {came}")


main(body)
