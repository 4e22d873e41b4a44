#!/usr/bin/env python3
"""Times the control service's commands and calls with 3 bookings and with a term of 20,000.

usage: timetable.py [Sqlite | Postgresql]

The term has 200 lectures at once, of which the first 200 are open. Six real relays carry them, with no encoders.
"""

import os
import statistics
import sys
import time
import unittest
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import ControlTest, WithPostgresql, in_seconds  # noqa: E402

AT_ONCE, HOURS, RELAYS = 200, 100, 6


def show(name: str, action: Callable[[], object], repeats: int = 5) -> None:
    times = []
    for _ in range(repeats):
        start = time.monotonic()
        action()
        times.append(time.monotonic() - start)
    print(f"  {name:32}{statistics.median(times) * 1000:8.0f} ms", flush=True)


def cpu_s(process: int) -> float:
    fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Sqlite(ControlTest):  # type: ignore[misc]
    def load(self, at_once: int, hours: int) -> None:
        file = self.folder / "term.csv"
        rows = [f"course-{(hour * at_once + each) % 1400},{start},{end},Week {hour} of a course,{20 + each % 90}\n"
                for hour, (start, end) in enumerate(self.hours[:hours]) for each in range(at_once)]
        file.write_text("stream,from,until,title,class_size\n" + "".join(rows))
        print(f"{len(rows)} bookings")
        show("lecture add --csv", lambda: self.holdfast("lecture", "add", "--csv", file), 1)
        ticket = self.api("/tickets", {"stream": f"course-{at_once - 1}", "until": in_seconds(999)})["ticket"]
        show("then until a relay has them", lambda: self.until_door(ticket, "open"), 1)
        show("the same file again", lambda: self.holdfast("lecture", "add", "--csv", file), 1)
        show("GET /join at a relay", lambda: self.door(ticket))

    def time_all(self, number: int) -> None:
        lecture, _ = self.book(f"extra-{number}")
        booking = {"stream": f"late-{number}", "from": in_seconds(9000), "until": in_seconds(9900)}
        flags = [f"--{name}={value}" for name, value in booking.items()]
        for command in (["lecture", "add", *flags], ["lecture", "list"], ["lecture", "list", "--stream=course-1"],
                        ["lecture", "keys", lecture], ["ticket", "--bare", "--lecture", lecture], ["host", "list"]):
            show(" ".join(command)[:30], lambda: self.holdfast(*command))
        for path, body in (("/lectures", None), (f"/lectures/{lecture}", None), ("/hosts", None),
                           ("/lectures", booking), ("/tickets", {"lecture": lecture})):
            show(f"{'POST' if body else 'GET'} {path}", lambda: self.api(path, body))
        show("lecture end", lambda: self.holdfast("lecture", "end", lecture), 1)
        before = [cpu_s(server.pid) for server in self.servers]
        time.sleep(5)
        control, *relays = ((cpu_s(server.pid) - then) * 20 for server, then in zip(self.servers, before))
        print(f"  at rest, % of a core: control {control:.1f}, a relay {statistics.mean(relays):.1f}")

    def test(self) -> None:
        self.hours = [(in_seconds(hour * 7200), in_seconds(hour * 7200 + 3600)) for hour in range(HOURS)]
        self.servers = [self.serve_control()]
        self.servers += [self.serve_relay(number, "--egress-mbps", 25_000, "--threads", 4)
                         for number in range(1, RELAYS + 1)]
        self.offer_encoders(AT_ONCE + 10)
        self.until_hosts(RELAYS + 1)
        for number, size in enumerate([(3, 1), (AT_ONCE, HOURS)]):
            self.load(*size)
            self.time_all(number)


class Postgresql(WithPostgresql, Sqlite):  # type: ignore[misc]
    pass


if __name__ == "__main__":
    unittest.main()
