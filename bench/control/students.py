#!/usr/bin/env python3
"""Times revocation, sign-in and attendance, each small and large, on two real relays.

usage: students.py [Sqlite | Postgresql]
"""

import statistics
import sys
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import READER, SECRET, WithPostgresql, derive  # noqa: E402
from course_rig import CourseTest  # noqa: E402
from lti_platform import request  # noqa: E402
from timetable import cpu_s, show  # noqa: E402

CLASS = [str(uuid.uuid4()) for _ in range(3000)]


class Sqlite(CourseTest):  # type: ignore[misc]
    def time_revocations(self, count: int) -> None:
        print(f"{count} revocations")
        for first in range(0, count, 10_000):
            students = [f"s{number}" for number in range(first, min(first + 10_000, count))]
            start = time.monotonic()
            self.api("/revocations", {"students": students})
        print(f"  the last POST of them took {time.monotonic() - start:.3f} s")
        show("POST /revocations", lambda: self.api("/revocations", {"students": [time.time_ns()]}))
        show("revoke, until in force", lambda: self.holdfast("revoke", "--student", time.time_ns()))
        show("revoke --list", lambda: self.holdfast("revoke", "--list"))
        show("GET /join at a relay", lambda: self.door(self.link))
        before = cpu_s(self.controls[0].pid)
        time.sleep(4)
        print(f"  control at rest {(cpu_s(self.controls[0].pid) - before) * 25:.1f}% of a core,"
              f" bulletin {self.disk(1).stat().st_size // 1000} kB")

    def time_launches(self, students: list[str], over_s: float) -> None:
        port = self.viewer_port[1]
        claims = [{"sub": each, "name": each} for each in students]
        with ThreadPoolExecutor(4) as pool:
            logins = list(pool.map(self.platform.login, [port] * len(claims), claims))
        start, before = time.monotonic(), cpu_s(self.controls[0].pid)

        def launch(number: int) -> float:
            time.sleep(max(start + over_s * number / len(logins) - time.monotonic(), 0))
            sent = time.monotonic()
            self.ticket_of(request(port, "/lti/launch", *logins[number]))
            return time.monotonic() - sent
        with ThreadPoolExecutor(64) as pool:
            times = list(pool.map(launch, range(len(logins))))
        print(f"{len(times)} launches at one relay in {time.monotonic() - start:.1f} s:"
              f" median {statistics.median(times) * 1000:.0f} ms, worst {max(times) * 1000:.0f} ms,"
              f" control's CPU {cpu_s(self.controls[0].pid) - before:.2f} s")
        for command in (["student", students[0]], ["course", "list"], ["course", "link", "7", "--stream=algebra"]):
            show(" ".join(command)[:30], lambda: self.holdfast(*command))

    def time_attendance(self, students: list[str]) -> None:
        print(f"attendance of {len(students)}, with 5 stays each")
        starts = iter(range(int(time.time()), 2**32, 300))

        def report() -> None:
            start = next(starts)
            stays = "".join(f"{self.lecture} {start} {start + 200} {each}\n" for each in students)
            proof = {"X-Holdfast-Command": derive(SECRET, "host reports")}
            self.assertEqual(self.call("/stays", stays, READER | proof)[0], 204)
        show("a relay's report", report)
        show("attendance", lambda: self.holdfast("attendance", "--lecture", self.lecture))

    def test(self) -> None:
        self.add_platform("attendance_days = 30")
        self.serve_course()
        self.holdfast("course", "link", "7", "--stream", "algebra")
        self.time_launches(CLASS[:3], 1)
        self.time_attendance(CLASS[:3])
        for count in (3, 10_000):
            self.time_revocations(count)
        for over_s in (60, 0):
            self.time_launches(CLASS, over_s)
        self.time_attendance(CLASS)
        self.time_revocations(99_000)


class Postgresql(WithPostgresql, Sqlite):  # type: ignore[misc]
    pass


if __name__ == "__main__":
    unittest.main()
