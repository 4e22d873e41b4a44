"""Random requests, repeats and restores, against a model of the timetable. SEED and STEPS choose another run.

All along, the clock of control's machine is three hours from those of two other machines."""

import contextlib
import http.client
import json
import os
import random
import threading
import time
import unittest

from control_rig import READER, SECRET, WRITER, ControlTest, WithPostgresql, derive, in_seconds
from rig import until

SEED, STEPS = int(os.environ.get("SEED", 1)), int(os.environ.get("STEPS", 60))
STREAMS, STARTS_S = ("hall", "lab", "annex"), (-600, 7200, 200_000)


class SqliteModelTest(ControlTest):
    CAMPUS_AHEAD_S = -3 * 3600

    def back_up(self):
        self.run_to_end("sqlite3", self.database(), ".timeout 60000", f".backup {self.folder}/copy")

    def put_back(self):
        self.run_to_end("sqlite3", self.database(), f".restore {self.folder}/copy")

    def tell_the_time(self, number):
        headers, ended = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}, threading.Event()

        def report():
            offer = {"id": f"ingest-{number}", "machine": f"machine-{number}"}
            while not ended.wait(0.3):
                clock_ms = int(1000 * (time.time() + self.CAMPUS_AHEAD_S))
                with contextlib.suppress(OSError, http.client.HTTPException):
                    self.call("/reports", {"offer": offer, "clock_ms": clock_ms}, headers)
        threading.Thread(target=report, daemon=True).start()
        self.addCleanup(ended.set)

    def send(self, path, body):
        """Repeats it until the answer is final, as a client may."""
        request = path, body, WRITER | {"Idempotency-Key": str(self.draw.random())}
        self.sent.append(request)
        return until("an answer", lambda: (answer := self.call(*request))[0] not in (202, 503) and answer)

    def draw_booking(self):
        start = self.draw.choice(STARTS_S)
        return {"stream": self.draw.choice(STREAMS), "from": self.times[start], "class_size": 1,
                "until": in_seconds(self.CAMPUS_AHEAD_S + start + self.draw.randrange(3000, 6000)),
                "title": str(self.draw.random())}

    def listed(self):
        return {lecture: each for lecture, each in self.model.items() if each["state"] != "removed"}

    def book_or_change(self):
        booking = self.draw_booking()
        same = [lecture for lecture, each in self.listed().items()
                if all(each["booking"][name] == booking[name] for name in ("stream", "from"))]
        status, text = self.send("/lectures", booking)
        if same and self.model[same[0]]["state"] == "ended":
            self.sent.pop()
            return self.assertEqual(status, 409, text)
        self.assertEqual(status, 200, text)
        lecture = json.loads(text)["lecture"]
        self.assertEqual([lecture] if lecture in self.model else [], same)
        self.model[lecture] = {"booking": booking, "ticket": self.api("/tickets", {"lecture": lecture})["ticket"],
                               "state": "open" if booking["from"] == self.times[STARTS_S[0]] else "planned"}

    def close(self):
        if self.listed():
            lecture = self.draw.choice(list(self.listed()))
            verb, self.model[lecture]["state"] = self.draw.choice([("end", "ended"), ("remove", "removed")])
            self.assertEqual(self.send(f"/lectures/{lecture}/{verb}", "")[0], 200)

    def repeat(self):
        if self.sent:
            self.call(*self.draw.choice(self.sent))

    def come_late(self):
        self.call("/lectures", self.draw_booking(), WRITER | {"X-Holdfast-Timeout": "0"})

    def removals_on_the_relays_disk(self):
        bulletin = json.loads((self.folder / "hosts.toml.state/relay-1.bulletin").read_text().splitlines()[1])
        return {lecture for lecture, booking in bulletin.get("closed", {}).items() if booking.get("state") == 2}

    def restore(self):
        until("a bulletin", (self.folder / "hosts.toml.state/relay-1.bulletin").exists)
        until("the removals", lambda: self.removals_on_the_relays_disk() == self.model.keys() - self.listed().keys())
        self.kill(self.control)
        self.put_back()
        self.control = self.serve_control()
        self.until_hosts(4)
        for lecture, each in self.listed().items():
            self.assertIn(lecture, self.send("/lectures", each["booking"])[1])
        self.sent.clear()

    def compare(self):
        expected = {lecture: (each["state"], each["booking"]["title"], each["booking"]["until"][:19])
                    for lecture, each in self.listed().items()}
        until(f"the list {expected}", lambda: expected == {
            each["lecture"]: (each["state"].replace("ending", "ended"), each["title"], each["until"][:19])
            for each in self.api("/lectures")["lectures"]})
        for each in self.model.values():
            self.until_door(each["ticket"], {"open": "open", "planned": "not_yet_valid"}.get(each["state"], "ended"))

    def test_the_list_and_every_link_follow_the_model(self):
        self.control = self.serve_control()
        self.serve_relay(1)
        self.offer_encoders(8)
        for number in (1, 2):
            self.tell_the_time(number)
        self.until_hosts(4)
        self.draw, self.model, self.sent = random.Random(SEED + self.CAMPUS_AHEAD_S), {}, []
        self.times = {start: in_seconds(self.CAMPUS_AHEAD_S + start) for start in STARTS_S}
        self.back_up()
        weights = {self.book_or_change: 9, self.close: 5, self.repeat: 3, self.come_late: 1, self.back_up: 1,
                   self.restore: 1.5}
        for step in self.draw.choices(list(weights), list(weights.values()), k=STEPS):
            print(step.__name__, end=" ", flush=True)
            step()
            self.compare()


class PostgresqlModelTest(WithPostgresql, SqliteModelTest):
    CAMPUS_AHEAD_S = 3 * 3600

    def back_up(self):
        self.run_to_end("pg_dump", "-h", self.data, "-U", "holdfast", "--clean", "-f", self.folder / "copy", "postgres")

    def put_back(self):
        self.run_to_end("psql", "-h", self.data, "-U", "holdfast", "-1", "-f", self.folder / "copy", "postgres")


if __name__ == "__main__":
    unittest.main()
