#!/usr/bin/env python3
"""A lecture is ordered off the record, and then its calendar moves it. CONTROL=1 changes only its title."""
import subprocess

import kit

at, event = kit.calendars.at, kit.calendars.event


def play(campus):
    campus.read(event("b", "BIO 101", at(0), "LOCATION:Hall A"), flags=["--record"])
    campus.holdfast("lecture", "no-record", "BIO 101")
    file = campus.folder / "term.ics"
    file.write_text(kit.calendars.calendar(
        event("b", "BIO 101: A patient's case", at(0, 0 if kit.CONTROL else 3), "LOCATION:Hall A")))
    done = subprocess.run([kit.rig.HOLDFAST, "lecture", "add", "--calendar", file, "--record", "--config",
                           campus.config], capture_output=True, text=True)
    booked = {hour: (each.get("room"), each.get("record", False)) for hour, each in campus.booked("BIO-101").items()}
    is_right = not any(record for _, record in booked.values()) and sum(bool(room) for room, _ in booked.values()) == 1
    return is_right, f"by hour, its room and record are {booked}; exit {done.returncode}: {done.stdout!r}"


kit.main(kit.calendars.CalendarTest, play)
