"""The end of a lecture while control is away, and one that is made longer."""

import signal
import unittest

from control_rig import WRITER, in_seconds
from course_rig import CourseTest
from person import Person, watching
from pool_rig import PoolRig
from rig import until


class OvertimeTest(PoolRig):
    def test_relays_end_a_lecture_whose_presenter_has_left_but_none_that_was_made_longer(self):
        times = {"from": in_seconds(-60), "until": in_seconds(3600), "class_size": 5}
        lectures, people, presenters = {}, {}, []
        for stream in ("brief", "longer"):
            lectures[stream] = self.api("/lectures", times | {"stream": stream})["lecture"]
            presenters.append(self.present(self.url(lectures[stream])))
        for stream, lecture in lectures.items():
            self.until_pair(lecture)
            ticket = self.api("/tickets", {"lecture": lecture})["ticket"]
            people[stream] = Person(self, self.viewer_port[1], ticket, 1, stream)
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
