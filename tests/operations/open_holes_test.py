"""Where access is wider than it should be, and no server can tell."""

import signal
import unittest

from control_rig import SECRET, derive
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

    def test_a_relays_host_with_the_files_of_060_has_no_cameras_password_and_no_presenters_key(self):
        self.serve_course()
        lecture, _ = self.book("botany", 0, 3600, "--input", "rtsp://camera:its-password@127.0.0.1:1")
        until("the lecture on its disk", lambda: self.disk(1).exists() and lecture in self.disk(1).read_text())
        self.assertNotIn(self.keys["signing_keys"][0], self.hosts_config.read_text() + self.disk(1).read_text())
        key = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]
        self.assertEqual(["its-password" in self.disk(1).read_text(), key in derive(SECRET, f"presenter {lecture}")],
                         [False, False])


if __name__ == "__main__":
    unittest.main()
