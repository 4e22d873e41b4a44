#!/usr/bin/env python3
"""One relay's clock is two hours off. Its students watch as usual, and are absent from the attendance for good."""
import csv
import time

from rig import CONTROL, Campus, main, set_clock


def body(folder):
    campus = Campus(folder, {"control": "attendance_days = 30"})
    set_clock("relay-2", 0 if CONTROL else 7200)
    lecture = campus.book("physics", input="test", max_mbps=0.5)
    campus.until_live(lecture)
    seats = {who: campus.seat(relay, campus.link("physics", who), "physics", 20)
             for who, relay in (("ada", "relay-1"), ("bob", "relay-2"))}
    time.sleep(22)
    set_clock("relay-2", 0)
    time.sleep(12)
    assert all(each.heard - each.seated > 18 and each.frames for each in seats.values())
    rows = csv.DictReader(campus.output("attendance", "--lecture", lecture["id"]).splitlines())
    got = {each["student"]: int(each["seconds"]) for each in rows}
    return all(17 <= got.get(who, 0) <= 23 for who in seats), f"expected 20 s each for ada and bob; got {got}"


main(body)
