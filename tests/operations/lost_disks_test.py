"""What a campus answers after one of its disks has been replaced."""

import unittest

from course_rig import CourseTest
from rig import until


class RelaysDiskTest(CourseTest):
    def test_a_relay_with_an_old_disk_and_no_control_does_not_reopen_a_lecture(self) -> None:
        self.serve_course()
        until("its bulletin", lambda: self.disk(1).exists() and b"algebra" in self.disk(1).read_bytes())
        old = self.disk(1).read_bytes()
        self.holdfast("lecture", "end", self.lecture)
        _, newer = self.book("botany", 0, 3600, "--title", "long " * 39, "--input", "x" * 500)
        for relay in self.relays:
            self.until_door(self.link, "ended", relay)
            self.until_door(newer, "open", relay)
        self.kill(self.controls[0])
        self.kill(self.relays[1])
        self.disk(1).write_bytes(old)
        self.serve_relay(1)
        self.assertEqual(until("an answer", lambda: self.door(self.link).replace("behind", "")), "ended")
        self.assertEqual(self.door(newer), "open")


if __name__ == "__main__":
    unittest.main()
