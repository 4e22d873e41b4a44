"""A room's sender falls behind while control is down, and then calls an ingest host that has never heard it."""

import unittest

from rig import until
from rooms_test import ChangeTest, outputs_of


class UnheardQueueTest(ChangeTest):
    def test_the_next_class_gets_nothing_of_the_last(self):
        first, backup = outputs_of(self.add_room("Hall 0"))
        self.addCleanup(first.close)
        turns = self.begin((in_use := [first], lambda made: 14 * (made > -14)))
        bulletins = [self.folder / f"hosts.toml.state/ingest-{number}.bulletin" for number in self.ingests]
        until("control to list the call", lambda: all('"sent_ms"' in each.read_text() for each in bulletins))
        self.kill(self.control)
        self.sleep_until(-8)
        in_use[0] = backup
        self.assert_nothing_crossed(turns)


if __name__ == "__main__":
    unittest.main()
