"""The end of a lecture while control is away, and one that is made longer."""

import signal
import unittest
from collections import defaultdict

from control_rig import WRITER, in_seconds
from course_rig import CourseTest
from person import Person, watching
from pool_rig import PoolRig
from rig import free_port, until


class OvertimeTest(PoolRig):
    def setUp(self):
        self.fleet_port = defaultdict(free_port)
        super().setUp()

    def serve_relay(self, number, *arguments):
        return super().serve_relay(number, "--fleet-listen", f"127.0.0.1:{self.fleet_port[number]}", *arguments)

    def test_relays_end_a_lecture_whose_presenter_has_left_for_good_but_none_that_was_made_longer(self):
        times = {"from": in_seconds(-60), "until": in_seconds(3600), "class_size": 5}
        lectures, tickets, people, presenters = {}, {}, {}, []
        for stream in ("brief", "longer"):
            lectures[stream] = self.api("/lectures", times | {"stream": stream})["lecture"]
            presenters.append(self.present(self.url(lectures[stream])))
        for stream, lecture in lectures.items():
            self.until_pair(lecture)
            tickets[stream] = self.api("/tickets", {"lecture": lecture})["ticket"]
            people[stream] = Person(self, self.viewer_port[1], tickets[stream], 1, stream)
        self.assertTrue(all(watching(people.values(), 1)))
        for stream, seconds in (("longer", 12), ("longer", 3600), ("brief", 12)):
            self.api("/lectures", times | {"stream": stream, "until": in_seconds(seconds)})
        _, of_a_later_bulletin = self.book("marker", 0, 3600, "--class-size", 1)
        for relay in self.relays:
            self.until_door(of_a_later_bulletin, "open", relay)
        self.kill(self.control)
        for presenter in presenters:
            presenter.terminate()
        until("the end", lambda: not people["brief"].is_alive())
        people["longer"].join(1)
        self.assertTrue(people["longer"].is_alive())

        for relay in self.relays:
            self.until_door(tickets["brief"], "ended", relay)
        note = until("the end on a disk", lambda: next(self.folder.rglob("relay-1.ends"), None))
        for relay in self.relays.values():
            self.kill(relay)
        for relay in (2, 3):
            note.with_stem(f"relay-{relay}").unlink(missing_ok=True)
        for relay in self.relays:
            self.serve_relay(relay)
        for relay in self.relays:
            self.until_door(tickets["brief"], "ended", relay)
            self.until_door(tickets["longer"], "open", relay)


class LaterEndTest(CourseTest):
    def test_it_is_confirmed_only_once_a_relay_keeps_it(self):
        self.serve_course()
        booking = {"stream": "hall", "from": in_seconds(0), "until": in_seconds(600), "class_size": 5}
        lecture = self.api("/lectures", booking)["lecture"]
        self.until_door(self.api("/tickets", {"lecture": lecture})["ticket"], "open")
        for relay in self.relays.values():
            relay.send_signal(signal.SIGSTOP)
        longer = booking | {"until": in_seconds(900)}
        self.assertEqual(self.call("/lectures", longer, WRITER | {"X-Holdfast-Timeout": "4"})[0], 504)
        self.relays[2].send_signal(signal.SIGCONT)
        until("a confirmation", lambda: self.call("/lectures", longer)[0] == 200)


if __name__ == "__main__":
    unittest.main()
