#!/usr/bin/env python3
"""A calendar has "FALL 2027 Biology" and "FALL 2027 Criminal Law". CONTROL=1 writes the term behind the names."""
from datetime import UTC, datetime

import kit

event = kit.calendars.event


def play(campus):
    biology, law = (f"{name} FALL 2027" if kit.CONTROL else f"FALL 2027 {name}" for name in ("Biology", "Criminal Law"))
    said = campus.read(event("b", biology, kit.calendars.at(0), "LOCATION:Hall A"),
                       event("l", law, f"{datetime.now(UTC):%Y%m%dT%H%M%SZ}", "LOCATION:Hall B"))
    lectures = {each["title"]: each for each in campus.api("/lectures")["lectures"]}
    own, other = (campus.holdfast("ticket", "--bare", "--stream", lectures[name]["stream"]).strip()
                  for name in (law, biology))
    campus.until_door(own, "open")
    door = campus.door(other)
    return door != "open", f"while only Law is on, Biology's link finds the door {door}; the command said {said!r}"


kit.main(kit.calendars.CalendarTest, play)
