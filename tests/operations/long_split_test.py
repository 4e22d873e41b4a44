"""A presenter calls the encoder that has long heard nothing of the lecture."""

import time
import unittest

from rig import HOLDFAST, free_port, until
from split_fleet import SplitFleetTest

ENDS_AFTER_S = 5


class LongSplitTest(SplitFleetTest):
    def lecture(self, word):
        return self.run_to_end(HOLDFAST, "lecture", word, "--config", self.config)

    def test_it_neither_ends_the_lecture_nor_shows_the_call_until_a_person_decides(self):
        self.cross_a_split(restarts=False)

    def test_nor_does_one_that_restarts_in_the_split(self):
        self.cross_a_split(restarts=True)

    def cross_a_split(self, restarts):
        self.config.write_text(f"encoder.ends_after_s = {ENDS_AFTER_S}\n{self.config.read_text()}")
        other_port = free_port()
        far_side = [self.serve("encoder", 1), self.serve("relay", 1)]
        near = self.serve("encoder", 2)
        self.serve("relay", 2, "--input", f"srt://127.0.0.1:{other_port}?mode=listener")
        self.serve("relay", 3)
        far_side.append(self.present())
        self.await_sources("live")
        self.run_to_end(HOLDFAST, "status", "--wait", 60, "--config", self.config)
        # To the near side this is the same as a split.
        for process in far_side:
            process.kill()
        until("a long absence", lambda: self.status(2)["source"] != "live")
        if restarts:
            near.kill()
            near.wait()
            self.serve("encoder", 2)
        time.sleep(2 * ENDS_AFTER_S)
        self.present(to=self.url(port=other_port))

        def is_in_doubt():
            self.assertIn("01 of lecture has begun", self.lecture("list"))
            return "It shows nothing" in str(self.status(2)["findings"])
        until("the doubt", is_in_doubt)
        self.lecture("start")
        until("the lecture to go on", lambda: not is_in_doubt())


if __name__ == "__main__":
    unittest.main()
