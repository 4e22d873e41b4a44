#!/usr/bin/env python3
"""A reading 2 minutes after a lecture's start finds it cancelled. CONTROL=1 reads 2 minutes before."""
from datetime import UTC, datetime, timedelta

import kit


def play(campus):
    start = f"{datetime.now(UTC) + timedelta(minutes=2 if kit.CONTROL else -2):%Y%m%dT%H%M%SZ}"
    campus.read(kit.calendars.event("l", "Law", start, "LOCATION:Hall A"), flags=["--record"])
    said = campus.read(kit.calendars.event("l", "Law", start, "LOCATION:Hall A", "STATUS:CANCELLED"))
    rooms = [each.get("room") for each in campus.booked("Law").values()]
    return not any(rooms) or "Law" in said, f"it has the room {rooms}; the command said {said!r}"


kit.main(kit.calendars.CalendarTest, play)
