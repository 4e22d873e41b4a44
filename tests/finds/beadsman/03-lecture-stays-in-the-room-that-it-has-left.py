#!/usr/bin/env python3
"""A timetable with no clash gives Law's room to Art. CONTROL=1 does so a day ahead, and orders the rows kindly.

Once it is a CSV file for tomorrow, and once a calendar for a lecture that starts in 10 minutes.
"""
import subprocess
from datetime import UTC, datetime, timedelta

import kit

event, in_seconds = kit.calendars.event, kit.control_rig.in_seconds


def play(campus):
    def read(flag, text):
        (file := campus.folder / "term").write_text(text)
        subprocess.run([kit.rig.HOLDFAST, "lecture", "add", flag, file, "--config", campus.config])

    def rooms(*streams):
        return [each.get("room") for stream in streams for each in campus.booked(stream).values()]
    span = f"{in_seconds(200_000)},{in_seconds(203_600)}"
    read("--csv", f"course,from,until,room\nart,{span},A\nlaw,{span},B\n")
    rows = [f"art,{span},B", f"law,{span},C"]
    read("--csv", "\n".join(["course,from,until,room", *(rows[::-1] if kit.CONTROL else rows)]))

    start = f"{datetime.now(UTC) + timedelta(minutes=1440 if kit.CONTROL else 10):%Y%m%dT%H%M%SZ}"
    for art, law in ("DE", "ED"):
        read("--calendar", kit.calendars.calendar(event("a", "Art", start, f"LOCATION:{art}"),
                                                  event("l", "Law", start, f"LOCATION:{law}")))
        kit.time.sleep(3)
    by_csv, by_calendar = rooms("art", "law"), rooms("Art", "Law")
    return by_csv[0] != "A" and by_calendar[0] != "D" and by_calendar[1] != "E", (
        f"the CSV says B and C, and gives {by_csv}; the calendar says E and D, and gives {by_calendar}")


kit.main(kit.calendars.CalendarTest, play)
