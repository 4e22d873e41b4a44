"""A presenter's sound comes late, and is recorded by when it was made."""

import json
import time
import unittest

from archive_file import SOUND, dated_entries
from off_the_record_test import WithOneCourse
from rig import get, until

LATENCY_S = 5


class LateInputTest(WithOneCourse):
    def record(self, is_on):
        return self.holdfast("lecture", "add", "--stream", "law", *self.hour, f"--record={is_on}".lower()).split()[0]

    def test_an_ingest_hosts_latency_keeps_nothing_private_and_loses_nothing_public(self):
        self.serve_recorder(1)
        lecture = self.record(False)
        self.present(f"{self.url(lecture)}&latency={LATENCY_S}000000")
        until("the lecture", lambda: self.api(f"/lectures/{lecture}")["state"] == "live")

        def captures():
            return [date for kind, _, date, _ in dated_entries(self.archive(1, lecture)) if kind == SOUND]
        switched_on = time.time()
        self.record(True)
        until("sound", captures)
        self.record(False)
        switched_off = time.time()
        # With no latency, nothing that was captured after the pause's start would be kept.
        until("what was on its way", lambda: max(captures()) > switched_off + 1)
        self.assertGreater(min(captures()), switched_on + LATENCY_S - 1)
        until("the pause", lambda: "paused" in self.holdfast("recording", "list"))
        time.sleep(max(switched_off + LATENCY_S + 3 - time.time(), 0))
        self.assertLess(max(captures()), switched_off + LATENCY_S + 1)

    def test_a_sender_that_is_too_late_for_the_switch_is_seen_and_draws_no_more_recorders(self):
        for number in (1, 2, 3):
            self.serve_recorder(number)
        lecture = self.record(False)
        self.present(f"{self.url(lecture)}&latency={2 * LATENCY_S}000000")
        until("the lecture", lambda: self.api(f"/lectures/{lecture}")["state"] == "live")
        key = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]
        self.record(True)

        def sign():
            return json.loads(get(self.presenters_port, f"/lecture?lecture={lecture}&key={key}")[1]).get("recording")
        until("the warning", lambda: sign() == "failing")
        until("its end", lambda: sign() == "on")
        self.assertEqual(len(self.api(f"/lectures/{lecture}")["plan"]["recorders"]), 2)


if __name__ == "__main__":
    unittest.main()
