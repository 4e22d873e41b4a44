#!/usr/bin/env python3
"""A calendar that gives an open lecture another room drops its draft polls and its extension."""
import json
from datetime import UTC, datetime, timedelta

from kit import CONTROL, main

# isort: split
from calendar_test import CalendarTest, calendar, event
from control_rig import ControlTest, in_seconds
from instructor_test import AsInstructor
from rig import until


class Find(AsInstructor, ControlTest):
    def find(self):
        start = f"{datetime.now(UTC) + timedelta(minutes=10):%Y%m%dT%H%M%SZ}"
        feed = {"status": 200, "text": calendar(event("b", "BIO 101", start, "LOCATION:A"))}
        with self.config.open("a") as config:
            config.write(f'calendars = ["{CalendarTest.serve_feed(self, feed)}"]\ncalendar_period_s = 1\n')
        self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        until("the feed", lambda: self.api("/lectures")["lectures"])
        key = self.key("BIO 101")

        def lecture_with(**wanted):
            return until("the lecture", lambda: next(
                (each for each in self.course(key)["lectures"] if wanted.items() <= each.items()), None))

        def state_of(lecture):
            forum = json.loads(self.teach(key, "ask", f"/lectures/{lecture['lecture']}/forum")[1])
            return lecture["until"], [each["text"] for each in forum["polls"]]
        path = f"/lectures/{lecture_with(state='open')['lecture']}"
        for word, fields in (("forum/polls", {"text": "Which?", "choices": ["a", "b"]}),
                             ("extend", {"until": in_seconds(5400)})):
            self.assertEqual(self.teach(key, "order", f"{path}/{word}", fields)[0], 200)
        before = state_of(lecture_with())
        feed["text"] = calendar(event("b", "BIO 101: Cells", start, f"LOCATION:{'A' if CONTROL else 'B'}"))
        after = state_of(lecture_with(title="BIO 101: Cells"))
        return before == after, f"its end and drafts were {before}, and are {after}"


main(Find)
