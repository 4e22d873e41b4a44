"""A running control service whose PostgreSQL server is replaced."""

import shutil
import unittest

from control_rig import ControlTest, WithPostgresql
from rig import until


class EmptiedDatabaseTest(WithPostgresql, ControlTest):
    def test_control_books_the_open_lecture_again_and_can_end_it(self) -> None:
        self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)
        lecture, ticket = self.book("hall")
        self.until_door(ticket, "open")
        self.crash_database()
        shutil.rmtree(self.data)
        self.database()
        until("the lecture to be booked again", lambda: lecture in self.call("/lectures")[1])
        self.holdfast("lecture", "end", lecture)
        self.until_door(ticket, "ended")


if __name__ == "__main__":
    unittest.main()
