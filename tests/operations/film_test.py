"""A picture that changes all over. The gearbox's tests hold it to its frame rate, and bench/pool measures that."""

import json
import os
import re
import unittest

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

    def test_it_keeps_moving_however_busy_the_machine_is(self):
        counter = self.play(4)
        first = until("the first frames", lambda: counter("frames"))
        until("a picture a second", lambda: counter("frames") - first >= PATIENCE_S)

    def test_an_encoder_that_is_short_of_cores_gives_up_size_and_says_so(self):
        counter = self.play(1)
        until("hurried frames", lambda: counter("hurried_frames") > 0)


if __name__ == "__main__":
    unittest.main()
