#!/usr/bin/env python3
"""Attendance is exported attendance_days after the middle of a lecture, with every clock right.

CONTROL=1 exports it an hour sooner.
"""
import csv
import time

from kit import CONTROL, Campus, main, stop, until


def play(campus):
    def seconds():
        text = campus.run("attendance", "--stream", "physics")[1]
        return {row["student"]: int(row["seconds"]) for row in csv.DictReader(text.splitlines())}

    campus.configure("attendance_days = 7")
    campus.open()
    lecture = campus.book("physics", "--input", "test")
    until("the lecture", lambda: campus.api(f"/lectures/{lecture}")["state"] == "live")
    links = {name: campus.ticket("--stream", "physics", "--for", name) for name in ("steady", "returns", "late")}
    steady, returns = campus.watch(links["steady"]), campus.watch(links["returns"])
    time.sleep(20)
    stop(returns)
    middle = time.time()
    time.sleep(30)
    students = [steady, campus.watch(links["returns"]), campus.watch(links["late"])]
    time.sleep(10)
    for each in students:
        stop(each)
    campus.do("lecture", "end", lecture)
    time.sleep(7)
    true = seconds()
    assert len(true) == 3, true
    campus.close()
    campus.later(middle + 7 * 86400 - 3600 * CONTROL - time.time())
    campus.open()
    time.sleep(3)
    came = seconds()
    return came in (true, {}), f"expected the seconds {true}, or no row at all; came {came}"


main(Campus, play)
