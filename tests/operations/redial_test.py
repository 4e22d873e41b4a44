"""After `lecture end`, an outage breaks the last presenter's call, and their program calls again."""

import signal
import time
import unittest

from rig import HOLDFAST, free_port, until
from split_fleet import SplitFleetTest

ENDS_AFTER_S = 20


class RedialTest(SplitFleetTest):
    def lecture(self, *command):
        return self.run_to_end(HOLDFAST, "lecture", *command, "--config", self.config)

    def call_again_after_the_end(self, breaking, *stamping):
        """Gives the process that holds the new call."""
        encoders = self.encoders = [self.serve("encoder", number) for number in (1, 2)]
        self.serve("relay", 1)
        self.present(to=(capture := f"udp://127.0.0.1:{free_port()}?reuse=1"))

        def call(count):
            caller = self.start("ffmpeg", "-v", "quiet", "-analyzeduration", "3M", "-i", capture, "-c", "copy",
                                *stamping, "-f", "mpegts", self.url())
            until("the call", lambda: all(each.log.read_text().count("is connected") >= count for each in encoders))
            return caller
        broken = call(1)
        self.await_sources("live")
        until("the lecture", lambda: "has begun" in self.lecture("list"))
        self.lecture("end")
        broken.send_signal(breaking)
        until("its end", lambda: all("has dropped" in each.log.read_text() for each in encoders))
        caller = call(2)
        time.sleep(4)  # for two keys
        self.assertIn("has not begun", self.lecture("list"), "the last presenter is on the air")
        return caller

    def present_next_after(self, caller, ending):
        caller.send_signal(ending)
        caller.wait()
        self.lecture("start")
        calls = [self.present()]

        def has_begun():
            if calls[-1].poll() is not None:
                calls.append(self.present())
            return "02 of lecture has begun" in self.lecture("list")
        until("the next lecture", has_begun)

    def test_one_whose_stream_carries_on_begins_no_lecture(self):
        self.present_next_after(self.call_again_after_the_end(signal.SIGKILL, "-copyts"), signal.SIGINT)

    def test_nor_does_one_whose_stream_starts_anew_even_if_the_encoders_restart(self):
        caller = self.call_again_after_the_end(signal.SIGSTOP)
        for number, encoder in enumerate(self.encoders, 1):
            encoder.kill()
            encoder.wait()
            self.serve("encoder", number)
        until("the verdicts", lambda: "has begun" in self.lecture("list")
              or all("lecture start" in str(self.status(each)) for each in (1, 2)))
        self.assertIn("has not begun", self.lecture("list"))
        self.present_next_after(caller, signal.SIGKILL)

    def test_nor_does_one_that_is_killed_and_started_anew(self):
        self.call_again_after_the_end(signal.SIGKILL)
        self.lecture("start")
        time.sleep(4)
        self.assertIn("has not begun", self.lecture("list"))
        self.assertIn("--this-call", str(self.status(1)))
        self.assertIn("02 of lecture has begun", self.lecture("start", "--this-call"))
        self.await_sources("live")

    def test_one_who_comes_after_a_long_break_has_a_new_lecture_though_nobody_has_ended_the_last(self):
        for role, number in ("encoder", 1), ("encoder", 2), ("relay", 1), ("relay", 2), ("relay", 3):
            self.serve(role, number)
        first = self.present()
        until("the lecture", lambda: "01 of lecture has begun" in self.lecture("list"))
        self.await_sources("live")
        first.kill()
        until("its end", lambda: "02 of lecture has not begun" in self.lecture("list"))
        self.present()
        until("the next lecture", lambda: "02 of lecture has begun" in self.lecture("list"))

    def test_the_next_one_begins_a_lecture_after_a_power_cut_once_the_timeout_has_passed(self):
        self.config.write_text(f"encoder.ends_after_s = {ENDS_AFTER_S}\n{self.config.read_text()}")

        def power_up():
            return [self.serve("encoder", 1), self.serve("encoder", 2), self.serve("relay", 1), self.present()]
        running = power_up()
        until("the lecture", lambda: "has begun" in self.lecture("list"))
        self.await_sources("live")
        self.lecture("end")
        for each in running:
            each.kill()
            each.wait()
        time.sleep(1.1 * ENDS_AFTER_S)
        power_up()
        until("the next lecture", lambda: "02 of lecture has begun" in self.lecture("list"))
        self.await_sources("live")


if __name__ == "__main__":
    unittest.main()
