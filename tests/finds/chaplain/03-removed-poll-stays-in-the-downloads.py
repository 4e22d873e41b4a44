#!/usr/bin/env python3
"""The page says that nobody can see a removed poll or its results, and its downloads still give both."""
from kit import CONTROL, main

# isort: split
from forum_test import ForumRig
from instructor_test import AsInstructor
from rig import SOURCE


class Find(AsInstructor, ForumRig):
    def find(self):
        [ticket], key = self.tickets("ada"), self.key("algebra")
        ada, poll = self.student(1, ticket), self.open_poll("Have you ever cheated?", ["yes", "no"])
        ada.until_shown(poll=poll)
        ada.post(poll, 0)
        if not CONTROL:
            self.teach(key, "order", f"{self.forum}/polls/{poll}/remove")
        table = self.teach(key, "download", f"{self.forum}/answers.csv")[1]
        is_promised = "Nobody can see it or its results" in (SOURCE / "web/src/instructor/polls_card.ts").read_text()
        return ("ada" in table) == CONTROL or not is_promised, f"the download has {table!r}"


main(Find)
