#!/usr/bin/env python3
"""Turning attendance on puts names to the answers that were given while it was off."""
from kit import CONTROL, main

# isort: split
from forum_test import ForumRig
from instructor_test import AsInstructor
from rig import until


class Find(AsInstructor, ForumRig):
    def add_platform(self, _settings=""):
        super().add_platform()

    def find(self):
        [ticket] = self.tickets("ada")
        ada, poll = self.student(1, ticket), self.open_poll("Have you ever cheated?", ["yes", "no"])
        ada.until_shown(poll=poll)
        ada.post(poll, 0)
        self.kill(self.controls[0])
        if not CONTROL:
            self.config.write_text(self.config.read_text().replace("[control]\n", "[control]\nattendance_days = 365\n"))
        self.serve_control()
        key = self.key("algebra")
        until("the setting", lambda: self.course(key)["takes_attendance"] != CONTROL)
        status, table = self.teach(key, "download", f"{self.forum}/answers.csv")
        return status == 200 and "yes" in table and "ada" not in table, f"the instructor gets {table!r}"


main(Find)
