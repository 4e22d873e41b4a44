"""What an instructor has prepared for a lecture outlasts its calendar's changes."""

import json
import time
import unittest
from datetime import UTC, datetime

from calendar_test import calendar, event
from control_rig import ControlTest, in_seconds
from instructor_test import AsInstructor
from rig import until


class MovedTest(AsInstructor, ControlTest):
    def setUp(self):
        super().setUp()
        self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)

    def read(self, start, *more):
        text = calendar(event("b", "BIO 101", f"{datetime.fromtimestamp(start, UTC):%Y%m%dT%H%M%SZ}", *more))
        (file := self.folder / "term.ics").write_text(text)
        self.holdfast("lecture", "add", "--calendar", file)
        self.own_key = self.key("BIO 101")

    def lectures(self):
        return self.course(self.own_key)["lectures"]

    def order(self, word, fields):
        [lecture] = self.lectures()
        self.assertEqual(self.teach(self.own_key, "order", f"/lectures/{lecture['lecture']}/{word}", fields)[0], 200)

    def polls(self):
        [lecture] = self.lectures()
        forum = json.loads(self.teach(self.own_key, "ask", f"/lectures/{lecture['lecture']}/forum")[1])
        return [(each["text"], each["state"]) for each in forum["polls"]]

    def test_drafts_move_along_and_keep_no_cancelled_lecture(self):
        start = int(time.time()) + 7200
        self.read(start)
        for text in ("First?", "Second?"):
            self.order("forum/polls", {"text": text, "choices": ["a", "b"]})
        for _ in range(2):
            self.read(start + 900)
            self.assertEqual(self.polls(), [("First?", "draft"), ("Second?", "draft")])
        self.read(start + 900, "STATUS:CANCELLED")
        self.assertEqual(self.lectures(), [])

    def test_an_open_lecture_that_changes_rooms_keeps_its_drafts_and_its_later_end(self):
        start = int(time.time()) + 600
        self.read(start, "LOCATION:A")
        until("it to open", lambda: self.lectures()[0]["state"] == "open")
        self.order("forum/polls", {"text": "Which?", "choices": ["a", "b"]})
        self.order("extend", {"until": in_seconds(5400)})
        end = self.lectures()[0]["until"]
        for _ in range(2):
            self.read(start, "LOCATION:B")
            self.assertEqual([(each["room"], each["until"]) for each in self.lectures()], [("B", end)])
            self.assertEqual(self.polls(), [("Which?", "draft")])

    def test_its_old_time_is_not_listed_once_that_has_passed(self):
        start = int(time.time()) + 20
        self.read(start)
        self.read(start + 7200)
        until("its old start", lambda: time.time() > start + 2)
        self.assertEqual([each["state"] for each in self.lectures()], ["planned"])


if __name__ == "__main__":
    unittest.main()
