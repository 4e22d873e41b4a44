#!/usr/bin/env python3
"""Attendance is taken with attendance_days = 1, and is then turned off. The campus runs again 30 days later.

CONTROL=1 leaves it on.
"""
import subprocess

from kit import CONTROL, Campus, main, stop, until, wait


def play(campus):
    campus.configure("attendance_days = 1")
    campus.open()
    lecture = campus.book("physics", "--input", "test")
    until("the lecture", lambda: campus.api(f"/lectures/{lecture}")["state"] == "live")
    student = campus.watch(campus.ticket("--stream", "physics", "--for", "s1024"))
    until("the row", lambda: "s1024" in campus.do("attendance", "--lecture", lecture))
    stop(student)
    campus.do("lecture", "end", lecture)
    campus.close()
    campus.configure(f"attendance_days = {int(CONTROL)}")
    campus.later(30 * 86400)
    campus.open()

    def rows():
        dump = subprocess.check_output(["sqlite3", campus.database, ".timeout 5000", ".dump"], text=True)
        return [line for line in dump.splitlines() if "s1024" in line]

    return wait(lambda: not rows(), 75), f"expected no attendance after 30 days; a dump of the catalogue has {rows()}"


main(Campus, play)
