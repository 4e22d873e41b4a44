#!/usr/bin/env python3
"""The top of the hour, on real control and relays: a rush of sign-ins, and what one change sends to a host.

usage: [RATE=2000] [SECONDS=10] [BOOKINGS=300000] [LOADS=6] rush.py [Sqlite | Postgresql][.test_rush | .test_change]

The platform, the agents and the attendance reports of 20,000 students are mocks. Each of LOADS processes plays
up to about 500 students a second on a core. It fails if anyone is turned away or any answer is wrong.
"""

import collections
import contextlib
import csv
import http.client
import json
import os
import socket
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import READER, SECRET, WithPostgresql, derive  # noqa: E402
from course_rig import CourseTest  # noqa: E402
from rig import until  # noqa: E402
from timetable import cpu_s  # noqa: E402

RATE, SECONDS, BOOKINGS, LOADS = (int(os.environ.get(name, usual)) for name, usual in (
    ("RATE", 2000), ("SECONDS", 10), ("BOOKINGS", 300_000), ("LOADS", 6)))
AS_A_HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}
WEEKS, REPORTERS, WATCHERS = 15, 40, 20_000


def iso(at: float) -> str:
    return datetime.fromtimestamp(int(at), timezone.utc).isoformat()


def spread(times: list[float]) -> str:
    ranked = sorted(times) or [float("nan")]
    return " / ".join(f"{ranked[int(part * (len(ranked) - 1))]:.3f}" for part in (0.5, 0.9, 0.99, 1))


def play_students(orders: dict[str, Any]) -> Any:
    program = Path(__file__).with_name("rush_students.mjs")
    return json.loads(subprocess.check_output(["node", program], input=json.dumps(orders), text=True))


class Sqlite(CourseTest):  # type: ignore[misc]
    def in_background(self, work: Any, *arguments: Any) -> None:
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def play_agent(self, number: int) -> None:
        offer = {"id": f"agent-{number}", "address": f"127.80.0.{number}:11000", "encoders": 500, "ports": 4000}
        held: dict[str, Any] = {}
        while not self.ended.wait(0.5):
            with contextlib.suppress(OSError, http.client.HTTPException):
                status, text = self.call("/reports", {"offer": offer} | held, AS_A_HOST, timeout=3)
                if status != 200:
                    continue
                bulletin = json.loads(text.partition("\n")[2])
                encoders = [
                    {"lecture": lecture, "slot": slot, "generation": place.get("generation", 0), "holds_slot": True,
                     "revision": plan["revision"], "port": int(place["address"].split(":")[1]), "ready": True,
                     "leads": slot == 0, "source": True, "wanted": True}
                    for lecture, plan in bulletin.get("lectures", {}).items()
                    for slot, place in enumerate(plan.get("encoders", [])) if plan["agents"][slot] == number]
                stamps = bulletin.get("revocations", "").split()[1::4]
                held = {"revision": bulletin["revision"], "kept": bulletin["revision"], "encoders": encoders,
                        "revoked": max((int(each, 16) for each in stamps), default=0)}

    def serve_term(self, open_now: int, bookings: int, relays: int = 4, threads: int = 1) -> None:
        """Courses of weekly lectures, of which so many are on, and the rest fill the week's other hours."""
        self.ended = threading.Event()
        self.addCleanup(self.ended.set)
        self.add_platform("attendance_days = 30")
        self.control = self.serve_control()
        self.relays = [self.serve_relay(number, "--egress-mbps", 40_000, "--threads", threads)
                       for number in range(1, relays + 1)]
        for number in range(1, 6):
            self.in_background(self.play_agent, number)
        self.until_hosts(relays + 5)
        self.first = int(time.time()) - 5
        starts = [self.first + (0 if course < open_now else 2 + course % 160) * 3600
                  for course in range(max(bookings // WEEKS, open_now))]
        self.ends = [start + 3500 for start in starts]
        rows = [f"c{course},{iso(at)},{iso(at + 3500)},Lecture {week + 1} of course {course},1,3.2\n"
                for course, start in enumerate(starts) for week in range(WEEKS) for at in [start + week * 604_800]]
        for at in range(0, len(rows), 30_000):
            text = "stream,from,until,title,class_size,max_mbps\n" + "".join(rows[at:at + 30_000])
            self.assertEqual(self.api("/timetable", text)["refused"], [])
        until("the lectures to open", lambda: len(self.stored_bulletin().get("lectures", {})) == open_now)

    def stored_bulletin(self) -> Any:
        return json.loads(self.disk(1).read_text().partition("\n")[2]) if self.disk(1).exists() else {}

    def sql(self, text: str) -> list[str]:
        tool = ["sqlite3", "-cmd", ".timeout 60000", self.database()] if not hasattr(self, "postgres") else [
            "psql", "-qAt", "-h", self.data, "-U", "holdfast", "postgres"]
        return subprocess.run(tool, input=text, text=True, stdout=subprocess.PIPE, check=True).stdout.split()

    def timed(self, what: str, path: str, body: Any, *headers: dict[str, str]) -> bool:
        began, status = time.time(), 0
        with contextlib.suppress(OSError, http.client.HTTPException):
            status = self.call(path, body, *headers, timeout=10)[0]
        self.waits[what].append((began, time.time() - began if status // 100 == 2 else float("inf")))
        return status // 100 == 2

    def report_attendance(self, reporter: int, lectures: list[str]) -> None:
        time.sleep(5 * reporter / REPORTERS)
        while not self.ended.wait(5):
            now = int(time.time())
            stays = "".join(f"{lectures[each % len(lectures)]} {self.first} {now} watcher-{each}\n"
                            for each in range(reporter, WATCHERS, REPORTERS))
            if self.timed("attendance reports", "/stays", stays, AS_A_HOST):
                self.attended[reporter] = now - self.first

    def keep_booking(self) -> None:
        while not self.ended.wait(1):
            stream = f"new{time.time_ns()}"
            booking = {"stream": stream, "from": iso(self.first + 90_000), "until": iso(self.first + 91_000)}
            if self.timed("bookings", "/lectures", booking | {"class_size": 1}):
                self.booked.add(stream)

    def rush(self, outage_s: int) -> list[str]:
        """Gives what was wrong."""
        start_at = time.time() + 2
        orders = {"key": str(self.platform.key), "kid": self.platform.public["kid"], "rate": RATE / LOADS,
                  "ports": list(self.viewer_port.values()), "seconds": SECONDS, "open": 300,
                  "courses": len(self.ends), "ends": self.ends, "startAt": start_at}
        with ThreadPoolExecutor(LOADS) as pool:
            loads = [pool.submit(play_students, orders | {"share": share}) for share in range(LOADS)]
            time.sleep(start_at - time.time())
            before = [cpu_s(each.pid) for each in (self.control, *self.relays)]
            if outage_s:
                time.sleep(2)
                self.kill(self.control)
                time.sleep(outage_s)
                self.control, before[0] = self.serve_control(), 0
            students = [each for load in loads for each in load.result()]
        used = [(cpu_s(each.pid) - was) * 1000 / len(students)
                for each, was in zip((self.control, *self.relays), before)]
        outcomes = collections.Counter(outcome for _, outcome, _, _ in students)
        span = max(began + took for _, _, began, took in students) - start_at
        print(f"{type(self).__name__}, {RATE} a second, control down for {outage_s} s: {dict(outcomes)}\n"
              f"  {(outcomes['in'] + outcomes['revoked']) / span:.0f} answered a second; CPU for each:"
              f" control {used[0]:.2f} ms, relays {sum(used[1:]):.2f} ms\n"
              f"  sign-ins, s (half / 90% / 99% / last): {spread([each[3] for each in students])}")
        for what, waits in self.waits.items() if not outage_s else ():
            print(f"  {what}: {spread([took for began, took in waits if start_at < began < start_at + SECONDS])}")
        admitted = {student for student, outcome, _, _ in students if outcome == "in"}
        until("every name", lambda: admitted <= set(self.sql("SELECT id FROM students WHERE name = 'Name of ' || id")))
        return list(set(outcomes) - {"in", "revoked"})

    def test_rush(self) -> None:
        self.serve_term(300, BOOKINGS)
        links = "".join(f"INSERT INTO courses VALUES ('{each}', '', 'c{each}');" for each in range(len(self.ends)))
        self.sql(f"BEGIN; {links} COMMIT;")
        self.api("/revocations", {"students": [f"revoked-{each}" for each in range(99, 1000, 100)]})
        self.ticket_of(self.launch())
        self.waits: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)
        self.attended: dict[int, int] = {}
        self.booked: set[str] = set()
        lectures = list(self.stored_bulletin()["lectures"])
        for reporter in range(REPORTERS):
            self.in_background(self.report_attendance, reporter, lectures)
        self.in_background(self.keep_booking)
        time.sleep(4)
        wrong = self.rush(0) + self.rush(5)
        attended, booked = dict(self.attended), set(self.booked)
        self.assertLessEqual(booked, set(self.sql("SELECT stream FROM bookings WHERE stream LIKE 'new%'")))
        seconds = {row["student"]: int(row["seconds"]) for lecture in lectures for row in csv.DictReader(
            self.call(f"/attendance?lecture={lecture}")[1].lstrip("\ufeff").splitlines())}
        self.assertEqual([each for each in range(WATCHERS)
                          if seconds.get(f"watcher-{each}", 0) < attended.get(each % REPORTERS, 0)], [])
        self.assertEqual(wrong, [])

    def count_bytes(self, listener: socket.socket) -> None:
        """Passes relays' calls on to control, and counts the bodies of its answers to their reports."""
        def carry(caller: socket.socket) -> None:
            control = http.client.HTTPConnection("127.0.0.1", self.apis[0])
            with contextlib.suppress(OSError), caller, caller.makefile("rb") as calls, contextlib.closing(control):
                while line := calls.readline().decode():
                    headers = http.client.parse_headers(calls)
                    control.request("POST", line.split()[1], calls.read(int(headers["Content-Length"])), dict(headers))
                    body = (answer := control.getresponse()).read()
                    self.sent += len(body) if line.startswith("POST /reports") else 0
                    head = "".join(f"{name}: {value}\r\n" for name, value in answer.getheaders())
                    caller.sendall(f"HTTP/1.1 {answer.status} \r\n{head}\r\n".encode() + body)
        with contextlib.suppress(OSError):
            while True:
                self.in_background(carry, listener.accept()[0])

    def test_change(self) -> None:
        listener, self.sent = self.enterContext(socket.create_server(("127.0.0.1", 0))), 0
        self.in_background(self.count_bytes, listener)
        self.hosts_config.write_text(
            self.hosts_config.read_text().replace(f":{self.apis[0]}'", f":{listener.getsockname()[1]}'"))
        self.serve_term(1000, 0, relays=1, threads=5)
        for first in range(0, 99_000, 9900):
            self.api("/revocations", {"students": [f"s{each}" for each in range(first, first + 9900)]})
        until("the revocations", lambda: self.stored_bulletin().get("revocations", "").count(" ") == 4 * 99_000)
        time.sleep(5)
        ended, *_ = self.stored_bulletin()["lectures"]
        longer = {"stream": "c500", "from": iso(self.first), "until": iso(self.first + 4000)}
        changes: tuple[tuple[str, str, Any, Callable[[Any], bool]], ...] = (
                ("a revocation", "/revocations", {"students": ["ada"]},
                 lambda got: str(got["revocations"]).count(" ") == 4 * 99_001),
                ("a longer lecture", "/lectures", longer,
                 lambda got: any(each["booking"]["until"] == self.first + 4000 for each in got["lectures"].values())),
                ("an end", f"/lectures/{ended}/end", "", lambda got: ended not in got["lectures"]))
        for what, path, body, has_it in changes:
            before, began = self.sent, time.time()
            self.call(path, body)
            until(what, lambda: has_it(self.stored_bulletin()))
            took = time.time() - began
            time.sleep(3)
            print(f"{what}: {self.sent - before} bytes to a relay, which stored it within {took:.1f} s;"
                  f" the bulletin has {self.disk(1).stat().st_size}")
        until("the relay to have control's very bytes", lambda: self.disk(1).read_text() == self.call(
            "/reports", {"offer": {"id": "recorder-9"}}, AS_A_HOST)[1])


class Postgresql(WithPostgresql, Sqlite):  # type: ignore[misc]
    pass


if __name__ == "__main__":
    unittest.main()
