"""Sign-ins and attendance beside a wrong clock, a slow database and a relay that is stopped."""

import contextlib
import sqlite3
import threading
import time
import unittest

from control_rig import in_seconds
from course_rig import CourseTest
from lti_platform import request
from other_machines_test import WithMachines
from person import watching
from rig import until


class CountedStudentsTest(WithMachines, CourseTest):
    def setUp(self):
        super().setUp()
        self.add_platform("attendance_days = 30")

    def until_hosts(self, count, index=0):
        others = (1, 2) if self.ahead_s else ()
        for number in others:
            self.add_machine(number)
        super().until_hosts(count + len(others), index)

    def book(self, stream, start=0, end=3600, *more):
        return super().book(stream, start + self.ahead_s, end + self.ahead_s, *more)

    def test_a_relay_whose_clock_is_two_hours_ahead_admits_and_counts_by_the_campuss_time(self):
        self.ahead_s, self.kept = -7200, 1_000_000
        self.serve_course(with_picture=True)
        ticket = self.api("/tickets", {"stream": "algebra", "for": "ada", "until": in_seconds(-3600)})["ticket"]
        self.until_door(ticket, "open")
        self.person(1, ticket, 1)
        until("her stay", lambda: "ada" in self.holdfast("attendance", "--lecture", self.lecture))
        self.holdfast("lecture", "remove", self.lecture)
        self.assertIn("ada", self.holdfast("attendance", "--stream", "algebra"))

    def test_a_relay_that_is_stopped_stores_its_last_seconds(self):
        self.serve_course(with_picture=True)
        ada, grace = self.tickets("ada", "grace")
        self.assertTrue(all(watching(people := [self.person(1, self.link, 1)], 1)))
        self.kill(self.controls[0])
        people.append(self.person(1, grace, 3))
        until("a write, so that the next is 5 s away", self.disk(1).with_suffix(".attendance").exists)
        people.append(self.person(1, ada, 2))
        self.assertTrue(all(watching(people, 90)))
        for person in people:
            person.hang_up()
        self.relays[1].terminate()
        self.relays[1].wait()
        self.assertIn(" ada\n", self.disk(1).with_suffix(".attendance").read_text())

    def test_a_sign_in_waits_for_a_slow_database(self):
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60, check_same_thread=False)) as database:
            def launch():
                """A busy machine may use up even the longer wait."""
                database.execute("BEGIN IMMEDIATE")
                (release := threading.Timer(4, database.rollback)).start()
                launched = self.launch()
                release.join()
                return launched.status != 503 and launched
            self.assertTrue(launched := launch() or launch() or launch())
            self.assertEqual(self.door(self.ticket_of(launched)), "open")

    def test_a_sign_in_needs_no_disk_and_is_used_only_once_even_after_a_crash(self):
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")
        port = self.viewer_port[1]
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database:
            def launch():
                """Control must have had time to read the course."""
                database.rollback()
                time.sleep(1)
                database.execute("BEGIN EXCLUSIVE")
                login = self.platform.login(port, {"name": "Ada Lovelace"})
                return (launched := request(port, "/lti/launch", *login)).status != 503 and (login, launched)
            self.assertTrue(outcome := launch() or launch() or launch())
            login, launched = outcome
            self.assertEqual(self.door(self.ticket_of(launched)), "open")
            self.kill(self.controls[0])
        self.serve_control()
        self.assertEqual(request(port, "/lti/launch", *login).status, 403)
        self.assertIn("Ada Lovelace", self.holdfast("student", "ada"))


if __name__ == "__main__":
    unittest.main()
