#!/usr/bin/env python3
"""One date of History's repeat has `X-HOLDFAST-STREAM:ENG 202`. CONTROL=1 makes it an event of its own."""
import kit

at, event = kit.calendars.at, kit.calendars.event


def play(campus):
    more = ["LOCATION:Hall A", "X-HOLDFAST-STREAM:ENG 202"]
    said = campus.read(
        event("h", "HIS 101", at(0), f"RRULE:FREQ=DAILY;COUNT={1 if kit.CONTROL else 2}", "LOCATION:Hall A"),
        event("e", "ENG 202", at(1), *more) if kit.CONTROL else
        event("h", "ENG 202", at(1), f"RECURRENCE-ID:{at(1)}", *more))
    booked = [(each["title"], each["stream"]) for each in campus.api("/lectures")["lectures"]]
    return ("ENG 202", "HIS-101") not in booked, f"the titles and streams are {booked}; the command said {said!r}"


kit.main(kit.calendars.CalendarTest, play)
