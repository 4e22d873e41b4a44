#!/usr/bin/env python3
"""Two lectures are on. One's event gains a topic. The other overruns by order, and its event gains next week's date.

CONTROL=1 reads the same calendar again.
"""
from datetime import UTC, datetime, timedelta

import kit

event = kit.calendars.event


def play(campus):
    now = datetime.now(UTC)
    recent, old = (f"{now - timedelta(seconds=ago):%Y%m%dT%H%M%SZ}" for ago in (600, 3592))
    before = [event("g", "GEO 101", recent), event("l", "Law", old)]
    campus.read(*before)
    geo, law = (next(iter(campus.booked(name).values())) for name in ("GEO-101", "Law"))
    campus.holdfast("lecture", "add", "--stream", "Law", "--from", law["from"], "--until",
                    kit.control_rig.in_seconds(900))
    links = [campus.holdfast("ticket", "--bare", "--stream", each["stream"]).strip() for each in (geo, law)]
    kit.time.sleep(10)
    said = campus.read(*before if kit.CONTROL else [event("g", "GEO 101 Rocks", recent),
                                                    event("l", "Law", old, "RRULE:FREQ=WEEKLY;COUNT=2")])
    kit.time.sleep(3)
    doors = [campus.door(each) for each in links]
    return doors == ["open", "open"], f"the courses' links find the doors {doors}; the command said {said!r}"


kit.main(kit.calendars.CalendarTest, play)
