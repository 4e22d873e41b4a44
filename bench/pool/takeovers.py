#!/usr/bin/python3
"""Kills one lecture's leader again and again, and tells how long a student's picture stands and what sound is lost.

usage: takeovers.py NAME.ts [KILLS]
"""

import itertools
import statistics
import sys
import time
import unittest
from pathlib import Path

from campus import Campus, between, lost_sound_ms

AFTER_S = 1.5
# So that the kills fall all over the 2 s between the presenter's keys.
STRIDE_S = 0.77


class Takeovers(Campus):
    def test_kills(self) -> None:
        count = int(sys.argv[2]) if sys.argv[2:] else 24
        clip = self.looped(Path(sys.argv[1]), 30 + 12 * count)
        lecture, ticket = self.book("physics")
        self.play(lecture, clip)
        self.until_pair(lecture)
        self.attend(lecture, ticket, 0, 0)
        kills = []
        for number in range(count):
            self.until_pair(lecture)
            time.sleep(4 + number * STRIDE_S % 2)  # a standby rests fully once it has seen two keys
            leader, _ = self.until_pair(lecture)
            kills.append(time.time())
            self.kill_encoder(lecture, leader)
            time.sleep(AFTER_S)
        time.sleep(2)
        shown, played = (self.of_first_student(lecture, event) for event in ("displayed", "played"))
        gaps, skipped = [], []
        for at in kills:
            pairs = [(one, other) for one, other in itertools.pairwise(shown)
                     if at <= other["at_us"] / 1e6 and one["at_us"] / 1e6 < at + AFTER_S]
            gaps.append(max(other["at_us"] - one["at_us"] for one, other in pairs) / 1000)
            skipped.append(round(30 * (pairs[-1][1]["at_us"] - pairs[0][0]["at_us"]) / 1e6) - len(pairs))
        print("gaps, ms:", *(f"{each:.0f}" for each in gaps))
        print("captures not shown:", *skipped)
        print("sound lost, ms:", *(lost_sound_ms(between(played, at - 0.5, at + AFTER_S)) for at in kills))
        print(f"{len(kills)} kills: median gap {statistics.median(gaps):.0f} ms, worst {max(gaps):.0f}")


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1], defaultTest="Takeovers.test_kills", verbosity=0)
