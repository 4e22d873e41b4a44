#!/usr/bin/env python3
"""Records many lectures of the test picture, and then one of a 1440p desktop, and prints what a recorder takes.

usage: [LECTURES=30] costs.py
"""

import os
import sys
import time
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import FIRST_PORT, own_loopback  # noqa: E402
from recording_test import OnACampus  # noqa: E402
from rig import HOLDFAST, until  # noqa: E402

LECTURES = int(os.environ.get("LECTURES", 30))
SPAN_S = 40


def use_of(pid: int) -> tuple[float, float]:
    """Its CPU seconds and its megabytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), int(fields[23]) * 4096 / 1e6


class Costs(OnACampus):  # type: ignore[misc]
    def written(self) -> int:
        return sum(path.stat().st_size for path in self.folder.glob("disk-1/*/*.hfa"))

    def measure(self, what: str, count: int) -> None:
        until("the lectures", lambda: len(list(self.folder.glob("disk-1/*/1.hfa"))) == count)
        cpu, written = use_of(self.recorders[1].pid)[0], self.written()
        time.sleep(SPAN_S)
        later, megabytes = use_of(self.recorders[1].pid)
        print(f"{what}: {(later - cpu) / SPAN_S:.3f} cores, {megabytes:.0f} MB, "
              f"{(self.written() - written) * 8e-6 / SPAN_S:.2f} Mbit/s to its disk, "
              f"{self.figure(1, 'dropped'):.0f} entries dropped, {self.figure(1, 'filled'):.0f} filled")

    def test_many(self) -> None:
        for number in (4, 5):
            agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", number, "--max-leaders",
                               LECTURES, "--address", f"{own_loopback()}:{FIRST_PORT}", process_group=0)
            self.addCleanup(self.kill_host, agent)
        self.until_hosts(11)
        for number in self.hosts:
            self.holdfast("host", "retire", f"agent-{number}")
        for number in range(LECTURES):
            self.book(f"course-{number}", 0, 3600, "--record", "--input", "test", "--class-size", 1)
        self.measure(f"{LECTURES} lectures", LECTURES)

    def test_desktop(self) -> None:
        lecture, _ = self.book("desktop", 0, 3600, "--record", "--input", "demo")
        self.measure("a desktop", 1)
        self.holdfast("lecture", "end", lecture)
        ended = time.monotonic()
        self.until_whole(1, lecture)
        print(f"whole {time.monotonic() - ended:.1f} s after its end")


if __name__ == "__main__":
    unittest.main(defaultTest=["Costs.test_many", "Costs.test_desktop"])
