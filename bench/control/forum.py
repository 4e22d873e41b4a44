#!/usr/bin/env python3
"""Times questions and polls at control alone, with callers in the relays' place, and checks every count.

usage: forum.py [Sqlite | Postgresql]

Forty callers each post what has come to them every 0.2 s, as relays do. A tenth of the posts come twice.
Meanwhile an instructor's page asks for the lecture's forum each second. With SQLite, two real relays keep its copy.
"""

import csv
import http.client
import io
import json
import random
import sys
import threading
import time
import unittest
import uuid
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/operations"))
from control_rig import READER, SECRET, WithPostgresql, derive  # noqa: E402
from course_rig import CourseTest  # noqa: E402
from timetable import cpu_s, show  # noqa: E402

CALLERS, CALL_SPACING_S, PATIENCE_S, REST_S, STORED = 40, 0.2, 3, 0.5, 1
VOTES_IN_A_CALL, QUESTIONS_IN_A_CALL = 5000, 250
AS_A_HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}
# A student, a topic, a choice and a text.
Post = tuple[str, int, int, str]


def call(line: http.client.HTTPConnection, body: str) -> Any:
    """Gives the receipts, or None."""
    try:
        line.request("POST", "/posts", body, AS_A_HOST)
        response = line.getresponse()
        text = response.read()
    except OSError:
        line.close()
        return None
    return json.loads(text)["receipts"] if response.status == 200 else None


def queued_s(process: int) -> float:
    """How long its threads have waited for a core."""
    return sum(int(each.read_text().split()[1]) for each in Path(f"/proc/{process}/task").glob("*/schedstat")) / 1e9


class Sqlite(CourseTest):  # type: ignore[misc]
    def relay(self, start: float, posts: deque[tuple[float, Post]]) -> list[float]:
        """Gives each post's wait for its receipt."""
        line = http.client.HTTPConnection("127.0.0.1", self.apis[0], timeout=PATIENCE_S)
        lecture, waits = int(self.lecture, 16), []
        held: list[tuple[float, Post]] = []
        most = QUESTIONS_IN_A_CALL if posts and posts[0][1][3] else VOTES_IN_A_CALL
        while posts or held:
            called = time.monotonic()
            while posts and start + posts[0][0] <= called and len(held) < most:
                held.append(posts.popleft())
            rows = [[lecture, student, [1, 2, 3], topic, choice, 0, text] for _, (student, topic, choice, text) in held]
            receipts = call(line, json.dumps({"revisions": [[lecture, 0]], "posts": rows}))
            if receipts is None:
                time.sleep(REST_S)
                continue
            self.assertEqual([receipt[2:] for receipt in receipts], [[STORED, post[2]] for _, post in held])
            waits += [time.monotonic() - start - at for at, _ in held]
            held = []
            time.sleep(max(called + CALL_SPACING_S - time.monotonic(), 0))
        line.close()
        return waits

    def load(self, name: str, posts: list[Post], over_s: float) -> None:
        dealt: list[list[tuple[float, Post]]] = [[] for _ in range(CALLERS)]
        for post in posts + random.sample(posts, len(posts) // 10):
            dealt[min(random.randrange(CALLERS), random.randrange(CALLERS))].append((random.uniform(0, over_s), post))
        queues = [deque(sorted(each)) for each in dealt]
        ended = threading.Event()
        looks: list[float] = []

        def look() -> None:
            while not ended.wait(1):
                asked = time.monotonic()
                self.api(self.forum)
                looks.append(time.monotonic() - asked)
        instructor = threading.Thread(target=look)
        instructor.start()
        control = self.controls[0].pid
        start, before, queued = time.monotonic(), cpu_s(control), queued_s(control)
        try:
            with ThreadPoolExecutor(CALLERS) as pool:
                waits = sorted(wait for each in pool.map(self.relay, [start] * CALLERS, queues) for wait in each)
            took = time.monotonic() - start
        finally:
            ended.set()
            instructor.join()
        print(f"{len(posts)} {name} over {over_s} s: stored in {took:.1f} s; median {waits[len(waits) // 2]:.2f} s,"
              f" 99% {waits[len(waits) * 99 // 100]:.2f} s; control's CPU {cpu_s(control) - before:.1f} s,"
              f" and {queued_s(control) - queued:.1f} s of waiting for a core;"
              f" the instructor's slowest look {max(looks, default=0):.2f} s", flush=True)

    def table(self, name: str) -> list[dict[str, Any]]:
        return list(csv.DictReader(io.StringIO(self.call(f"{self.forum}/{name}.csv")[1].removeprefix("\ufeff"))))

    def time_poll(self, count: int, over_s: float) -> None:
        poll = self.api(f"{self.forum}/polls", {"text": "Which?", "choices": list("abcd"), "open": True})["poll"]
        choices = {f"s{uuid.uuid4()}": random.choices(range(4), [8, 4, 2, 1])[0] for _ in range(count)}
        self.load("answers", [(student, int(poll, 16), choice, "") for student, choice in choices.items()], over_s)
        polls = self.api(self.forum)["polls"]
        self.assertEqual(Counter(dict(enumerate(polls[-1]["counts"]))), Counter(choices.values()))
        self.assertEqual({row["student"]: int(row["choice"]) - 1 for row in self.table("answers")
                          if row["poll"] == str(len(polls))}, choices)

    def time_questions(self, count: int, over_s: float) -> None:
        posts = [(f"s{uuid.uuid4()}", random.getrandbits(64), 0, f"Why {number}?" + " why" * random.randrange(60))
                 for number in range(count)]
        before = {row["question"] for row in self.table("questions")}
        self.load("questions", posts, over_s)
        self.assertEqual({row["question"] for row in self.table("questions")}, before | {post[3] for post in posts})

    def time_calls(self) -> None:
        show("GET the forum", lambda: self.api(self.forum))
        for name in ("questions", "polls", "answers"):
            show(f"GET {name}.csv", lambda: self.call(f"{self.forum}/{name}.csv"))
        waiting = (each["question"] for each in self.api(self.forum)["questions"] if each["state"] == "waiting")
        show("approve", lambda: self.api(f"{self.forum}/questions/{next(waiting)}/approve", {}))

    def test(self) -> None:
        self.add_platform("attendance_days = 30")
        self.serve_course()
        self.forum = f"/lectures/{self.lecture}/forum"
        self.time_poll(30, 2)
        self.time_questions(10, 2)
        self.time_calls()
        self.time_poll(100_000, 10)
        self.time_poll(100_000, 0)
        self.time_questions(9000, 30)
        self.time_questions(9000, 0)
        self.time_calls()


class Postgresql(WithPostgresql, Sqlite):  # type: ignore[misc]
    pass


if __name__ == "__main__":
    unittest.main()
