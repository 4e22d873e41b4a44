"""What a campus answers after one of its disks has been replaced."""

import unittest

from course_rig import CourseTest
from known_issue import known_issue
from rig import until


class RelaysDiskTest(CourseTest):
    @known_issue("old-disk-at-the-door", "'open' != 'ended'")
    def test_a_relay_with_an_old_disk_and_no_control_does_not_reopen_a_lecture(self) -> None:
        self.serve_course()
        until("its bulletin", lambda: self.disk(1).exists() and b"algebra" in self.disk(1).read_bytes())
        old = self.disk(1).read_bytes()
        self.holdfast("lecture", "end", self.lecture)
        for relay in self.relays:
            self.until_door(self.link, "ended", relay)
        self.kill(self.controls[0])
        self.kill(self.relays[1])
        self.disk(1).write_bytes(old)
        self.serve_relay(1)
        self.assertEqual(until("an answer", lambda: self.door(self.link).replace("behind", "")), "ended")


if __name__ == "__main__":
    unittest.main()
