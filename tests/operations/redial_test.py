"""After `lecture end`, an outage breaks the last presenter's call, and their program calls again."""

import signal
import time
import unittest

from known_issue import known_issue
from rig import HOLDFAST, free_port, until
from split_fleet import SplitFleetTest


class RedialTest(SplitFleetTest):
    def lecture(self, command):
        return self.run_to_end(HOLDFAST, "lecture", command, "--config", self.config)

    def call_again_after_the_end(self, *stamping):
        """Gives the process that holds the new call."""
        encoders = [self.serve("encoder", number) for number in (1, 2)]
        self.serve("relay", 1)
        self.present(to=(capture := f"udp://127.0.0.1:{free_port()}"))

        def call(count):
            caller = self.start("ffmpeg", "-v", "quiet", "-analyzeduration", "3M", "-i", capture, "-c", "copy",
                                *stamping, "-f", "mpegts", self.url())
            until("the call", lambda: all(each.log.read_text().count("is connected") >= count for each in encoders))
            return caller
        broken = call(1)
        self.await_sources("live")
        until("the lecture", lambda: "has begun" in self.lecture("list"))
        self.lecture("end")
        broken.kill()
        until("its end", lambda: all("has dropped" in each.log.read_text() for each in encoders))
        caller = call(2)
        time.sleep(4)  # for two keys
        self.assertIn("has not begun", self.lecture("list"), "the last presenter is on the air")
        return caller

    def test_one_whose_stream_carries_on_begins_no_lecture(self):
        caller = self.call_again_after_the_end("-copyts")
        caller.send_signal(signal.SIGINT)
        caller.wait()
        calls = [self.present()]

        def has_begun():
            if calls[-1].poll() is not None:
                calls.append(self.present())
            return "02 of lecture has begun" in self.lecture("list")
        until("the next lecture", has_begun)

    @known_issue("redial-after-the-end", "the last presenter is on the air")
    def test_nor_does_one_whose_stream_starts_anew(self):
        self.call_again_after_the_end()


if __name__ == "__main__":
    unittest.main()
