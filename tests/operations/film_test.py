"""The frame rate of a picture that changes all over, on the four cores that the manual advises."""

import json
import os
import re
import time
import unittest

from known_issue import known_issue
from rig import HOLDFAST, PATIENCE_S, ProcessTest, get, until

GRAINY_FILM = "lavfi:testsrc2=size=2560x1440:rate=30,noise=alls=12:allf=t,trim=end_frame=30,loop=-1:30"


class FilmTest(ProcessTest):
    def play(self, count):
        """On so many cores. Gives a reader of the encoder's counters."""
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-count:]))
        encoder = self.start("taskset", "-c", cores, HOLDFAST, "encoder", "--listen", "127.0.0.1:0",
                             "--admin-listen", "127.0.0.1:0", "--input", GRAINY_FILM)
        ports = json.loads(encoder.stdout.readline())
        self.start(HOLDFAST, "relay", "--listen", "127.0.0.1:0", "--encoder", f"127.0.0.1:{ports['fleet_port']}")
        return lambda name: int(re.search(rf"^holdfast_{name}_total\S* (\d+)",
                                          get(ports["admin_port"], "/metrics")[1], re.M)[1])

    @known_issue("slow-film", "frames a second", sometimes=True)
    def test_it_keeps_twenty_frames_a_second(self):
        counter = self.play(4)

        def made():
            return counter("frames")

        first, began = until("the first frames", made), time.monotonic()
        time.sleep(5)
        rate = (made() - first) / (time.monotonic() - began)
        until("a picture a second, however busy the machine is", lambda: made() - first >= PATIENCE_S)
        self.assertGreaterEqual(rate, 20, "frames a second")

    def test_an_encoder_that_is_short_of_cores_gives_up_size_and_says_so(self):
        counter = self.play(1)
        until("hurried frames", lambda: counter("hurried_frames") > 0)


if __name__ == "__main__":
    unittest.main()
