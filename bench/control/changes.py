#!/usr/bin/env python3
"""Opens many lectures of the test picture at once on real processes, and times each change of their relays.

usage: [LECTURES=50] changes.py

Five viewers watch the first lecture throughout. Their relays count the freezes that they tell of.
"""

import os
import sys
import unittest
from pathlib import Path
from typing import Any

from timetable import show

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import in_seconds  # noqa: E402
from rig import SWARM_SIZE, until  # noqa: E402
from streams_test import StreamsTest  # noqa: E402

LECTURES = int(os.environ.get("LECTURES", 50))


class Changes(StreamsTest):  # type: ignore[misc]
    def lectures(self) -> Any:
        return self.api("/lectures")["lectures"]

    def until_carried(self) -> None:
        until("three relays each", lambda: sum(self.figure(relay, "lectures") for relay in self.relays) >= 3 * LECTURES)

    def measure(self) -> None:
        self.serve_campus(relays=5, max_viewers=5000)
        for agent in (2, 3):
            self.add_agent(agent, LECTURES)
        self.until_hosts(8)
        rows = "".join(f"c{each},{in_seconds(0)},{in_seconds(900)},5,3.2,test\n" for each in range(LECTURES))
        booked = self.api("/timetable", "stream,from,until,class_size,max_mbps,input\n" + rows)
        self.assertEqual(booked["refused"], [])
        show("until all are live", lambda: until("all", lambda: all(e["state"] == "live" for e in self.lectures())), 1)
        first = self.lectures()[0]
        ticket = self.api("/tickets", {"lecture": first["lecture"]})["ticket"]
        retired, dead, third = first["plan"]["relays"]
        self.watch(ticket, [retired, dead, third])
        self.until_members(SWARM_SIZE)
        show("host retire", lambda: self.holdfast("host", "retire", f"relay-{retired}"), 1)
        freezes = self.figure(retired, "freezes_total") + self.figure(dead, "freezes_total")
        self.kill(self.relays.pop(retired))
        self.kill(self.relays.pop(dead))
        show("a dead relay's replacements", self.until_carried, 1)
        show("then until new voters", lambda: until(
            "voters", lambda: all(dead not in each["plan"]["relays"] for each in self.lectures())), 1)
        self.watch(ticket, [third])
        show("then five more join", lambda: self.until_members(2 * SWARM_SIZE), 1)
        print("  freezes:", freezes + sum(self.figure(relay, "freezes_total") for relay in self.relays))


if __name__ == "__main__":
    unittest.main(defaultTest="Changes.measure")
