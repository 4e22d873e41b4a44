"""A campus's only recorder goes and comes back, around a pause and while control is down."""

import json
import unittest

from archive_file import contents
from off_the_record_test import WithOneCourse
from rig import get, until


class Alone(WithOneCourse):
    def test_it_takes_what_came_before_a_pause_and_the_sign_follows_it_with_no_control(self):
        self.serve_recorder(1)
        lecture = self.record(True)
        self.until_it_grows(1, lecture, 30)
        key = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]

        def news():
            return json.loads(get(self.presenters_port, f"/lecture?lecture={lecture}&key={key}")[1])

        def until_sign(word):
            until(f"the sign '{word}'", lambda: news().get("recording") == word)
        self.kill(self.recorders[1])
        self.caption(lecture, "Public.")
        posted_ms = news()["time_ms"]
        until("a later second", lambda: news()["time_ms"] > posted_ms + 3000)
        self.record(False)
        self.caption(lecture, "Private.")
        self.serve_recorder(1)
        until("the caption of its absence", lambda: "Public." in contents(self.archive(1, lecture)))

        self.record(True)
        self.until_it_grows(1, lecture)
        until("its feed", lambda: get(self.ports[1][0], f"/keeps?lecture={lecture}", self.reader)[0] == 200)
        self.assertNotIn("Private.", contents(self.archive(1, lecture)))
        until_sign("on")
        self.kill(self.control)
        self.kill(self.recorders[1])
        until_sign("failing")
        self.serve_recorder(1)
        until_sign("on")


if __name__ == "__main__":
    unittest.main()
