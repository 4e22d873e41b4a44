"""Where access is wider than it should be, and no server can tell."""

import signal
import unittest

from course_rig import CourseTest
from known_issue import known_issue
from person import watching
from rig import until


class OpenHolesTest(CourseTest):
    @known_issue("cut-off-relay", "'open' != 'revoked'")
    def test_a_relay_that_hears_nobody_refuses_a_student_who_was_revoked_since(self):
        self.serve_course()
        ada, eve = self.tickets("ada", "eve")
        self.holdfast("revoke", "--student", "eve")
        self.relays[1].send_signal(signal.SIGSTOP)
        until("its loss", lambda: any(host["state"] == "lost" for host in self.api("/hosts")["hosts"]))
        self.holdfast("revoke", "--student", "ada", code=1)
        for server in (*self.controls, self.relays[2]):
            self.kill(server)
        self.relays[1].send_signal(signal.SIGCONT)
        self.assertIn("revoked", self.door(eve))
        self.assertEqual(self.door(ada), "revoked")

    @known_issue("shared-link", "6 not less than or equal to 2")
    def test_one_holder_of_a_course_link_gets_no_more_seats_than_any_student(self):
        self.serve_course(with_picture=True)
        self.assertLessEqual(sum(watching([self.person(1, self.link, tab) for tab in range(1, 7)])), 2)


if __name__ == "__main__":
    unittest.main()
