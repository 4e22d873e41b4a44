#!/usr/bin/env python3
"""A student signs in with her name and attends a lecture. Then she opens another course, which shares no names.

CONTROL=1 lets that course share them too.
"""
import csv
import time

from kit import CONTROL, Campus, Fleet, Student, main, until

ADA = {"sub": "s1024", "name": "Ada Lovelace", "email": "ada@example.edu"}


def body(folder):
    from lti_platform import LTI, Platform
    platform = Platform(Fleet(folder))
    campus = Campus(folder, control="attendance_days = 180\n" + platform.section())
    lecture = campus.book("physics", input="lavfi:testsrc2=size=160x90:rate=10")
    campus.book("ethics", 3600, 7200)
    campus.must("course", "link", "7", "--stream", "physics")
    campus.must("course", "link", "8", "--stream", "ethics")
    lecture.until_encoders_run()
    Student(platform.launch(4401, ADA).headers["Location"].partition("#ticket=")[2], "physics")

    def names():
        return [row["name"] for row in csv.DictReader(campus.must("attendance", "--lecture", lecture.id).splitlines())]
    assert until("her attendance", names) == [ADA["name"]]
    campus.must("lecture", "end", lecture.id)
    time.sleep(1)
    claims = (ADA if CONTROL else {"sub": ADA["sub"]}) | {LTI + "context": {"id": "8", "title": "Ethics"}}
    assert platform.launch(4401, claims).status == 303
    code, found = campus.holdfast("student", "Lovelace")
    return names() == [ADA["name"]] and code == 0, (
        f"expected her name to be kept; the attendance of physics has {names()}, and `student Lovelace` says: {found}")


main(body)
