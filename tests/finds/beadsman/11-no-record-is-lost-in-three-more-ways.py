#!/usr/bin/env python3
"""Lectures that are ordered off the record are moved and moved back, or moved by way of a clash, or given a topic.

CONTROL=1 moves each once.
"""
import subprocess

import kit

at, event = kit.calendars.at, kit.calendars.event


def play(campus):
    def read(*events):
        (file := campus.folder / "term.ics").write_text(kit.calendars.calendar(*events))
        subprocess.run([kit.rig.HOLDFAST, "lecture", "add", "--calendar", file, "--record", "--config", campus.config])
    read(event("x", "ART 101", at(1, 3), "LOCATION:Hall A"))
    ways = [[("BIO 101", 3), ("BIO 101", 0)], [("GEO 101", 3), ("GEO 101", 5)], [("MED 101 A patient's case", 3)]]
    for day, versions in enumerate(ways):
        course = versions[0][0][:7]
        read(event(day, course, at(day), "LOCATION:Hall A"))
        campus.holdfast("lecture", "no-record", course)
        for summary, hours in [(course, 5)] if kit.CONTROL else versions:
            read(event(day, summary, at(day, hours), "LOCATION:Hall A"))
    recorded = [each["stream"] for each in campus.api("/lectures")["lectures"] if each.get("record")]
    return recorded == ["ART-101"], f"only ART-101 may be recorded, and these are: {recorded}"


kit.main(kit.calendars.CalendarTest, play)
