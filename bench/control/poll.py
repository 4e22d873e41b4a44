#!/usr/bin/env python3
"""A class on real processes answers two polls, and is judged by the students' own record.

usage: poll.py [--students 20000] [--relays 5] [--threads 5] [--fps 15] [--postgresql]

The picture is small, so that one machine can hold the class. The students have personal tickets, and the mix of lossy
and far links of scenarios/lecture-small.json. Each answers at a random moment within 8 s of being shown a poll. Nothing
fails in the first poll. In the second, a relay is killed after 3 s, and control after 5 s, for 3 s. Each phase is also
played with no poll, to tell whose the freezes are.
It exits 1 unless every student's answer is confirmed and counted exactly once, and 99% of the first poll's within 2 s.
"""

import argparse
import csv
import io
import json
import os
import re
import signal
import sys
import time
import unittest
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import FIRST_PORT, ControlTest, WithPostgresql, own_loopback  # noqa: E402
from rig import HOLDFAST, SOURCE, free_port, until  # noqa: E402
from timetable import cpu_s  # noqa: E402

PHASE_S, ANSWER_WITHIN_S, JOINS_A_SECOND = 20, 8, 400
STUDENTS_IN_A_SWARM = 5000  # by its open files
parser = argparse.ArgumentParser()
for flag, default in (("--students", 20_000), ("--relays", 5), ("--threads", 5), ("--fps", 15)):
    parser.add_argument(flag, type=int, default=default)
parser.add_argument("--postgresql", action="store_true")
OPTIONS = parser.parse_args()
JOINS_S = max(OPTIONS.students // JOINS_A_SECOND, 5)


def spread(values: list[float]) -> str:
    values = sorted(values) or [float("nan")]
    return ", ".join(f"{name} {values[min(int(len(values) * share), len(values) - 1)]:.2f} s"
                     for name, share in (("half", 0.5), ("90%", 0.9), ("99%", 0.99), ("last", 1)))


class Sqlite(ControlTest):  # type: ignore[misc]
    def serve_campus(self) -> None:
        self.config.write_text(self.config.read_text() + "attendance_days = 30\n")
        self.control = self.serve_control()
        self.relays = {number: self.serve_seats(number) for number in range(OPTIONS.relays)}
        agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", 1, "--max-leaders", 2,
                           "--address", f"{own_loopback()}:{FIRST_PORT}", "--threads", 1, start_new_session=True)
        self.addCleanup(os.killpg, agent.pid, signal.SIGKILL)
        self.serve("ingest", "--config", self.hosts_config, "--id", 1, "--listen", f"127.0.0.1:{free_port()}")
        self.until_hosts(OPTIONS.relays + 2)
        self.lecture, self.link = self.book("algebra", 0, 3600, "--class-size", OPTIONS.students,
                                            "--max-mbps", 0.3)
        self.forum = f"/lectures/{self.lecture}/forum"
        for number in self.relays:
            self.until_door(self.link, "open", number)
        self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", f"testsrc=size=320x180:rate={OPTIONS.fps}",
                   "-c:v", "libx264", "-tune", "zerolatency", "-g", OPTIONS.fps, "-threads", 1, "-pix_fmt", "yuv420p",
                   "-f", "mpegts", self.api(f"/lectures/{self.lecture}/keys", {})["presenter_urls"][0])
        until("the picture", lambda: self.api(f"/lectures/{self.lecture}")["state"] == "live")

    def serve_seats(self, number: int) -> Any:
        seats = OPTIONS.students * 5 // 4 // (OPTIONS.relays - 1)
        return self.serve_relay(number, "--threads", OPTIONS.threads, "--max-viewers", seats, "--egress-mbps", 100_000)

    def watching(self) -> int:
        return sum(int(re.findall(r"(\d+) watching", each.log.read_text())[-1]) for each in self.swarms)

    def late_ms(self, since_s: float) -> int:
        """For how long the swarms ran late in that phase, which makes freezes of their own."""
        found = (re.findall(r"(\d+) of \d+ s:.*LATE for (\d+)", each.log.read_text()) for each in self.swarms)
        return sum(int(ms) for each in found for at, ms in each if since_s < int(at) < since_s + PHASE_S + 5)

    def bring_the_class(self) -> None:
        self.names = [f"s{number}" for number in range(OPTIONS.students)]
        tickets = (self.holdfast("ticket", "--bare", "--stream", "algebra", "--for", *self.names[first:first + 2000])
                   for first in range(0, len(self.names), 2000))
        (self.folder / "tickets").write_text("".join(tickets))
        scenario = json.loads((SOURCE / "scenarios/lecture-small.json").read_text())
        links = [each["link"] for each in scenario["cohorts"] if scenario["links"][each["link"]]["covered"]
                 for _ in range(each["count"])]
        counts = Counter(links[number * len(links) // OPTIONS.students] for number in range(OPTIONS.students))
        relays = [0, OPTIONS.relays - 1]
        scenario.update(duration_s=1800, events=[], checks={"key_free_s": [], "refusals": "none"},
                        sites=[scenario["sites"][0] | {"relays": relays, "max_viewers": OPTIONS.students}],
                        cohorts=[{"name": link, "link": link, "count": count, "relays": relays, "zipf": 0.3,
                                  "joins": [{"from_s": 0, "to_s": JOINS_S, "count": count}]}
                                 for link, count in counts.items()])
        (self.folder / "class.json").write_text(json.dumps(scenario))
        self.began = time.time() + 10
        shares = -(-OPTIONS.students // STUDENTS_IN_A_SWARM)
        threads = max(len(os.sched_getaffinity(0)) // shares, 5)
        self.swarms = [
            self.start(HOLDFAST, "swarm", self.folder / "class.json", "--ticket", self.link, "--relay",
                       ",".join(map(self.place, self.relays)), "--student-tickets", self.folder / "tickets",
                       "--answers", self.folder / f"{share}.answers", "--answer-within", ANSWER_WITHIN_S,
                       "--viewer-time", "modelled", "--share", f"{share}/{shares}", "--start-at", self.began,
                       "--threads", threads) for share in range(1, shares + 1)]
        time.sleep(10 + JOINS_S + 10)

    def play(self, has_poll: bool, victim: int | None) -> dict[str, Any]:
        phase: dict[str, Any] = {"watching": self.watching(), "from": time.time() - self.began, "victim": victim}
        servers = [self.control, *self.relays.values()]
        before = [cpu_s(each.pid) for each in servers]
        if has_poll:
            order = {"text": "Which of these?", "choices": list("abcd"), "open": True}
            phase["poll"] = self.api(f"{self.forum}/polls", order)["poll"]
        if victim is None:
            time.sleep(PHASE_S)
            phase["cpu"] = [cpu_s(each.pid) - start for each, start in zip(servers, before)]
            return phase
        time.sleep(3)
        self.kill(self.relays[victim])
        time.sleep(2)
        self.kill(self.control)
        time.sleep(3)
        self.control = self.serve_control()
        time.sleep(PHASE_S - 8)
        self.relays[victim] = self.serve_seats(victim)
        time.sleep(10)
        return phase

    def judge(self, phase: dict[str, Any], events: list[dict[str, Any]]) -> None:
        froze = {each["viewer"] for each in events
                 if each["event"] == "froze" and phase["from"] <= each["at_s"] < phase["from"] + PHASE_S}
        print(f"{'a poll' if 'poll' in phase else 'no poll'}, {'no fault' if phase['victim'] is None else 'the kills'}:"
              f" {phase['watching']} watching, {len(froze)} froze, swarms late for {self.late_ms(phase['from'])} ms")
        if "cpu" in phase:
            print(f"  CPU in {PHASE_S} s: control {phase['cpu'][0]:.1f} s, relays {sum(phase['cpu'][1:]):.1f} s")
        if "poll" not in phase:
            return
        of: dict[str, dict[str, Any]] = defaultdict(dict)
        for each in events:
            if each.get("poll") == phase["poll"]:
                of[each["event"]][self.names[each["viewer"]]] = each
        waits = [each["at_s"] - of["answered"][name]["at_s"] for name, each in of["stored"].items()]
        print("  " + ", ".join(f"{len(of[event])} {event}" for event in ("shown", "answered", "stored", "refused")))
        for event in ("shown", "stored"):
            print(f"  from its opening until {event}:",
                  spread([each["at_s"] - phase["from"] for each in of[event].values()]))
        print("  from an answer to its receipt:", spread(waits))
        polls = self.api(self.forum)["polls"]
        [number] = [at for at, each in enumerate(polls) if each["poll"] == phase["poll"]]
        rows = csv.DictReader(io.StringIO(self.call(f"{self.forum}/answers.csv")[1].removeprefix("\ufeff")))
        counted = sorted((row["student"], int(row["choice"]) - 1) for row in rows if row["poll"] == str(number + 1))
        with self.subTest(poll=number + 1):
            self.assertEqual(len(of["stored"]), OPTIONS.students)
            for event in ("answered", "stored"):
                self.assertTrue(counted == sorted((name, each["choice"]) for name, each in of[event].items()), event)
            self.assertEqual(Counter(dict(enumerate(polls[number]["counts"]))), Counter(each for _, each in counted))
            print("  each is counted exactly once")
            if phase["victim"] is None:
                self.assertGreaterEqual(sum(wait <= 2 for wait in waits), 0.99 * len(waits))

    def test(self) -> None:
        self.serve_campus()
        self.bring_the_class()
        phases = [self.play(False, None), self.play(True, None), self.play(True, 1), self.play(False, 2)]
        for swarm in self.swarms:
            swarm.terminate()
        for swarm in self.swarms:
            swarm.wait()
            print(*(line for line in swarm.log.read_text().splitlines() if " present, " not in line), sep="\n")
        events = [json.loads(line) for each in self.folder.glob("*.answers") for line in each.read_text().splitlines()]
        for phase in phases:
            self.judge(phase, events)


class Postgresql(WithPostgresql, Sqlite):  # type: ignore[misc]
    pass


if __name__ == "__main__":
    unittest.main(argv=[sys.argv[0], "Postgresql" if OPTIONS.postgresql else "Sqlite"])
