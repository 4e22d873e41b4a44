"""The instructor of a room's lecture, who sends what the instructor's page does through any relay."""

import csv
import io
import json
import time
from random import Random
from secrets import token_hex

import replays
from campus import Campus, iso
from hosts import ROLES
from record import Entry

ORDER_TIMEOUT_S = 10
PATIENCE_S = 40


class Instructor:
    def __init__(self, campus: Campus, random: Random, course: Entry, key: str, student: str) -> None:
        self.campus, self.random, self.course, self.key, self.student = campus, random, course, key, student
        self.lecture, self.recording = f"/lectures/{course['lecture']}", f"/recordings/{course['lecture']}"

    def call(self, step: str, target: str, fields: Entry, name: str = "", key: str = "") -> tuple[int, Entry]:
        call = {"key": key or self.key, "target": target, "body": json.dumps(fields), "name": name}
        answer = self.campus.ask("call", self.random.choice(ROLES["relay"]), f"/teach/{step}", call,
                                 timeout_s=ORDER_TIMEOUT_S, is_noted=False)["answer"]
        text = answer.get("body", "")
        return answer.get("status", 0), json.loads(text) if text.startswith("{") else {"text": text}

    def order(self, what: str, target: str, fields: Entry | None = None, **more: object) -> Entry:
        """It is repeated under one name until it is done or refused."""
        sent, name = time.time(), token_hex(8)
        while True:
            status, answer = self.call("order", target, fields or {}, name)
            if 0 < status < 500 or time.time() > sent + PATIENCE_S:
                return self.campus.note(what, sent=sent, lecture=self.course["lecture"], status=status, answer=answer,
                                        word=target.rpartition("/")[2], **more)
            time.sleep(0.3)

    def is_teaching(self, pause_s: float) -> bool:
        return not self.campus.closing.wait(pause_s) and time.time() < self.course["until"]

    def read_forum(self) -> Entry:
        sent, names = time.time(), {"lecture": self.course["lecture"]}
        status, answer = self.call("download", f"{self.lecture}/forum/answers.csv", {})
        if status == 200:
            self.campus.note("answers", sent=sent, **names,
                             rows=list(csv.DictReader(io.StringIO(answer["text"].removeprefix("\ufeff")))))
        sent = time.time()
        status, answer = self.call("ask", f"{self.lecture}/forum", {})
        return self.campus.note("forum", sent=sent, status=status, answer=answer, **names)

    def moderate(self) -> None:
        """Shows the class every other question, and runs one poll after another."""
        poll = None
        while self.is_teaching(self.random.uniform(3, 6)):
            questions = self.read_forum()["answer"].get("questions", [])
            for topic in [each["question"] for each in questions if each["state"] == "waiting"][:2]:
                word = "approve" if int(topic, 16) % 2 else "dismiss"
                self.order("moderation", f"{self.lecture}/forum/questions/{topic}/{word}", topic=topic)
            if poll and self.random.random() < 0.4:
                self.order("moderation", f"{self.lecture}/forum/polls/{poll}/share", topic=poll)
                poll = None
            else:
                fields = {"text": f"Poll {token_hex(4)}", "choices": list("abc"), "open": True}
                made = self.order("poll", f"{self.lecture}/forum/polls", fields, text=fields["text"])
                poll = made["answer"].get("poll")

    def wait_for_the_badge(self) -> None:
        """The manual asks an instructor to wait until it says "Not recorded"."""
        while self.is_teaching(0.05):
            if any(not each["record"] and not each["lit"] for each in self.call("ask", "/course", {})[1].get(
                    "lectures", [])):
                self.campus.note("off", lecture=self.course["lecture"])
                return

    def ask_the_operator(self) -> None:
        """The API's 200 needs no further wait, also when it answers a repeat."""
        name, status = {"Idempotency-Key": token_hex(8)}, 0
        while not 0 < status < 500 and self.is_teaching(0.1):
            status = self.campus.ask("switch", self.random.choice(self.campus.controls), f"{self.lecture}/no-record",
                                     "", name, word="no-record", lecture=self.course["lecture"])["status"]
        if status == 200:
            self.campus.note("off", lecture=self.course["lecture"])

    def go_off_the_record(self) -> None:
        while self.is_teaching(self.random.uniform(10, 25)):
            if self.random.random() < 0.5:
                self.order("switch", f"{self.lecture}/no-record")
                self.wait_for_the_badge()
            else:
                self.ask_the_operator()
            time.sleep(self.random.uniform(0.5, 6))
            self.order("switch", f"{self.lecture}/record")

    def replay(self, host: str | None = None) -> Entry:
        return replays.play(self.campus, self.course, host or self.random.choice(ROLES["recorder"]), self.student)

    def edit(self) -> None:
        """Plays the recording as it grows, and cuts or hides it. A student then looks at once."""
        for pause_s in (20, 10, 10, 15, 10):
            if self.campus.closing.wait(pause_s):
                return
            before = self.replay()
            if not (pictures := before["pictures"]):
                continue
            if self.random.random() < 0.4:
                self.order("hiding", f"{self.recording}/hide")
                for host in ROLES["recorder"]:
                    self.replay(host)
                self.order("hiding", f"{self.recording}/show")
            else:
                start = self.random.choice(pictures)[0]
                span = {"from": start, "until": round(min(start + self.random.uniform(1, 4), pictures[-1][0]), 3)}
                self.order("cut", f"{self.recording}/cut", span, span=span, pictures=pictures, tones=before["tones"])
            for host in ROLES["recorder"]:
                self.replay(host)

    def trespass(self, others: list[Entry]) -> None:
        """Tries the other courses' lectures with this course's link, and its own with a student's."""
        while self.is_teaching(1):
            other = self.random.choice(others)["lecture"]
            key = self.student if other == self.course["lecture"] else self.key
            step, target = self.random.choice([
                *(("order", f"/lectures/{other}/{word}") for word in ("no-record", "extend", "forum/polls", "end")),
                ("order", f"/recordings/{other}/hide"), ("ask", f"/lectures/{other}/forum"),
                *(("download", f"/lectures/{other}/{word}") for word in ("attendance", "forum/questions.csv"))])
            status, answer = self.call(step, target, {"until": iso(time.time() + 600)}, token_hex(8), key)
            self.campus.note("trespass", who=self.course["stream"], lecture=other, status=status, output=target,
                             answer=answer)
