"""Revoking students and links on a campus of real processes, through restarts and restores."""

import shutil
import time
import unittest

from control_rig import READER
from course_rig import CourseTest
from person import watching
from rig import until


class RevocationTest(CourseTest):
    def test_a_student_and_a_link_are_gone_from_every_relay_within_five_seconds(self):
        self.serve_course(with_picture=True)
        ada, grace = self.tickets("ada", "grace")
        visit = self.join(1, f"ticket={self.link}")[1]["ticket"]
        people = [self.person(*each) for each in ((1, ada, 1), (2, ada, 2), (2, visit, 3), (1, grace, 4))]
        self.assertTrue(all(watching(people, 10)))
        self.api("/revocations", {"students": ["ada"], "links": [f"https://lecture.example.edu/#ticket={self.link}"]})
        stored_at = time.monotonic()
        until("three to be closed", lambda: not any(each.is_alive() for each in people[:3]))
        self.assertLess(time.monotonic() - stored_at, 5)
        self.assertTrue(all(watching(people[3:], 10)))
        new_link = self.holdfast("ticket", "--bare", "--lecture", self.lecture).strip()
        self.assertEqual([self.door(each) for each in (*self.tickets("ada"), self.link, visit, new_link)],
                         ["revoked", "revoked", "revoked", "open"])

        student, link = self.holdfast("revoke", "--list").splitlines()
        self.assertRegex(student, "student ada$")
        self.assertRegex(link, "link in algebra$")
        self.assertIn("2 undone", self.holdfast("revoke", "--undo", "--student", "ada", "--id", link.split()[0]))
        self.until_door(ada, "open")
        self.assertEqual(self.door(visit), "open")
        self.assertEqual(self.holdfast("revoke", "--list"), "Nothing is revoked.\n")

    def test_a_student_may_lose_one_course_alone_and_bad_orders_change_nothing(self):
        self.serve_course()
        self.until_door(self.book("botany", 0, 3600, "--class-size", 5)[1], "open")
        self.holdfast("revoke", "--student", "ada", "--stream", "botany")
        self.until_door(self.tickets("ada", stream="botany")[0], "revoked")
        self.assertIn("cut short", self.holdfast("revoke", "--student", "ada", "--link", self.link[:-9], code=2))
        self.assertIn("ever booked", self.holdfast("revoke", "--student", "ada", "--stream", "algbera", code=1))
        for body in ({}, {"students": ["ada", ""]}, {"students": ["ada"] * 10_001}, {"student": "ada"},
                     {"students": [["ada"]]}, {"ids": ["12"]}, "[" * 100_000):
            self.assertEqual(self.call("/revocations", body)[0], 400, str(body)[:40])
        self.assertEqual([self.call("/revocations", body, READER)[0] for body in (None, {"students": ["ada"]})],
                         [403, 403])
        self.assertEqual(self.door(self.tickets("ada")[0]), "open")
        self.api("/revocations", {"students": list(range(5000))})
        self.assertEqual(len(set(self.holdfast("revoke", "--list").splitlines())), 5001)

    def test_a_relay_with_an_old_or_empty_disk_never_lets_her_in(self):
        self.serve_course()
        ada, grace = self.tickets("ada", "grace")
        old = self.disk(1).read_bytes()
        self.holdfast("revoke", "--student", *range(200), "ada")
        self.kill(self.relays[1])
        self.disk(1).unlink()
        self.relays[1] = self.serve_relay(1)
        self.assertEqual(until("its bulletin", lambda: self.door(ada).replace("behind", "")), "revoked")
        for is_control_up in (True, False):
            if not is_control_up:
                self.kill(self.controls[0])
            self.kill(self.relays[1])
            self.disk(1).write_bytes(old)
            self.relays[1] = self.serve_relay(1)
            self.assertEqual([self.door(ada), self.door(grace)], ["revoked", "open"], is_control_up)

    def test_a_restored_control_that_runs_ahead_of_the_only_relay_that_knows_loses_nothing(self):
        self.serve_course()
        ada, grace, mary = self.tickets("ada", "grace", "mary")
        self.holdfast("revoke", "--student", "mary")
        self.kill(self.relays[2])
        self.kill(self.controls[0])
        copy = shutil.copy(self.database(), self.folder / "copy")
        control = self.serve_control()
        self.api("/revocations/undo", {"students": ["mary"]})
        self.api("/revocations", {"students": ["ada"]})
        self.until_door(ada, "revoked")
        revision = self.api("/hosts")["revision"]
        self.kill(self.relays[1])
        self.kill(control)

        shutil.copy(copy, self.database())
        self.serve_control()
        self.serve_relay(2)
        self.api("/revocations", {"students": ["grace"]})
        until("a later revision", lambda: self.api("/revocations", {"students": [time.time_ns()]})
              and self.api("/hosts")["revision"] > revision)
        self.serve_relay(1)
        until("the news", lambda: self.assertEqual(self.door(ada), "revoked") or self.door(grace) == "revoked")
        self.until_door(ada, "revoked", 2)
        self.assertEqual([self.door(grace, 2), self.door(mary, 2)], ["revoked", "open"])


if __name__ == "__main__":
    unittest.main()
