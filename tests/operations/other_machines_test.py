"""Control beside machines with wrong clocks, and beside a control host of 0.6.0."""

import contextlib
import http.client
import json
import re
import sqlite3
import threading
import time
import unittest
from urllib.request import Request, urlopen

from control_rig import READER, SECRET, ControlTest, derive, in_seconds
from pool_rig import PoolRig
from rig import until

HOST = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}


class WithMachines:
    ahead_s = kept = 0
    is_unheard = False

    def add_machine(self, number):
        ended = threading.Event()

        def report():
            said = {"offer": {"id": f"ingest-{number}", "machine": f"machine-{number}"}}
            while not ended.wait(0.3):
                if self.is_unheard:
                    continue
                said |= {"clock_ms": int(1000 * (time.time() + self.ahead_s)), "kept": self.kept}
                with contextlib.suppress(OSError, http.client.HTTPException):
                    status, text = self.call("/reports", said, HOST)
                    if status == 200:
                        said["revision"] = json.loads(text.partition("\n")[2])["revision"]
        threading.Thread(target=report, daemon=True).start()
        self.addCleanup(ended.set)


class PoolHostsClockTest(WithMachines, PoolRig):
    ahead_s = -720

    def test_a_pool_host_whose_clock_is_ahead_starts_no_input_before_its_hour(self):
        for number in (2, 3):
            self.add_machine(number)
        self.until_hosts(9)
        later, _ = self.book("hall", self.ahead_s + 600, 3600, "--input", "test")
        self.until_pair(self.book("lab", self.ahead_s, 3600, "--input", "test")[0])
        self.assertEqual(list(self.states(later).values()), ["waits", "waits"])


class OtherMachinesTest(WithMachines, ControlTest):
    def setUp(self):
        super().setUp()
        self.control, self.relay = self.serve_control(), self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)

    def sql(self, statement, *values):
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database, database:
            return database.execute(statement, values).fetchall()

    def strip_bulletin(self, step):
        """As a control host of 0.6.0 reads it, and writes it again."""
        self.sql("UPDATE revisions SET revision = revision + ?1, content = json_set(json_remove(content, '$.closed', "
                 "'$.pauses', '$.ends_listed_from'), '$.revision', revision + ?1) WHERE name = 'bulletin'", step)

    def relays_bulletin(self):
        return json.loads((self.folder / "hosts.toml.state/relay-1.bulletin").read_text().splitlines()[1])

    def test_clocks_that_leap_while_control_is_down_end_no_lecture(self):
        for number in (1, 2):
            self.add_machine(number)
        _, ticket = self.book("hall")
        self.until_door(ticket, "open")
        until("a note of the time", (self.folder / "control.toml.state/control.clock").exists)
        self.kill(self.control)
        self.ahead_s = 3 * 3600
        self.serve_control()
        self.until_hosts(4)
        self.until_door(self.book("lab")[1], "open")
        self.assertEqual(self.door(ticket), "open")

    def test_control_that_starts_with_a_fast_clock_answers_by_the_other_machines(self):
        self.ahead_s = -3 * 3600
        for number in (1, 2):
            self.add_machine(number)
        self.until_hosts(4)
        lecture, _ = self.book("hall", self.ahead_s, self.ahead_s + 3600)
        until("both machines on the list", lambda: {"machine-1", "machine-2"} <= set(re.findall(
            r"machine-\d", self.sql("SELECT content FROM revisions WHERE name = 'bulletin'")[0][0])))
        self.kill(self.control)
        self.is_unheard = True
        began = time.monotonic()
        self.serve_control()
        threading.Timer(0.2, setattr, (self, "is_unheard", False)).start()
        status, text = self.call("/tickets", {"lecture": lecture})
        self.assertTrue(status == 200 or time.monotonic() - began > 2, f"{text}, before its wait was over")

    def test_a_recorder_is_told_only_a_time_that_most_machines_have(self):
        def is_told():
            said = json.dumps({"offer": {"id": "recorder-1"}}).encode()
            with urlopen(Request(f"http://127.0.0.1:{self.apis[0]}/reports", said, HOST)) as answer:
                return "X-Holdfast-Time" in answer.headers
        self.ahead_s = -3 * 3600
        self.add_machine(1)
        self.until_hosts(3)
        self.until_door(self.book("lab", self.ahead_s)[1], "open")
        self.assertFalse(is_told())
        self.add_machine(2)
        until("the time", is_told)

    def test_an_end_is_not_confirmed_while_only_controls_machine_has_it(self):
        self.add_machine(1)
        self.until_hosts(3)
        lecture, ticket = self.book("hall")
        self.until_door(ticket, "open")
        self.assertEqual(self.call(f"/lectures/{lecture}/end", "")[0], 202)
        self.until_door(ticket, "ended")

        def is_confirmed_once_kept():
            self.kept = self.api("/hosts")["revision"]
            return self.call(f"/lectures/{lecture}/end", "")[0] == 200
        until("a confirmation", is_confirmed_once_kept)

    def test_a_pause_outlasts_a_bulletin_that_the_last_release_has_stored(self):
        self.agent_keeps = True
        hall = {"stream": "hall", "from": in_seconds(-60), "until": in_seconds(3600)}
        lecture = self.api("/lectures", hall | {"record": "yes"})["lecture"]
        self.until_door(self.api("/tickets", {"lecture": lecture})["ticket"], "open")
        for word in ("no", "yes"):
            self.api("/lectures", hall | {"record": word})
        until("a bulletin", (self.folder / "hosts.toml.state/relay-1.bulletin").exists)
        until("its end", lambda: "until" in self.relays_bulletin().get("pauses", {lecture: [{}]})[lecture][0])
        before = self.relays_bulletin()
        self.strip_bulletin(100)
        until("the pause again", lambda: (bulletin := self.relays_bulletin())["revision"] >= before["revision"] + 100
              and bulletin.get("pauses") == before["pauses"])

    def test_a_host_takes_the_whole_bulletin_after_the_last_releases_part_of_it(self):
        lecture, ticket = self.book("hall", 900_000, 903_600)
        self.holdfast("lecture", "remove", lecture)
        self.until_door(ticket, "ended")
        self.kill(self.control)
        self.kill(self.relay)
        disk = self.folder / "hosts.toml.state/relay-1.bulletin"
        disk.unlink(missing_ok=True)
        [[whole]] = self.sql("SELECT content FROM revisions WHERE name = 'bulletin'")
        self.strip_bulletin(0)
        self.sql("CREATE TRIGGER stays BEFORE UPDATE ON revisions WHEN old.name = 'bulletin' AND "
                 "new.revision > old.revision BEGIN SELECT RAISE(IGNORE); END")
        self.control = self.serve_control()
        self.serve_relay(1)
        until("the part", disk.exists)
        self.kill(self.control)
        self.sql("UPDATE revisions SET content = ? WHERE name = 'bulletin'", whole)
        self.serve_control()
        self.until_door(ticket, "ended")


if __name__ == "__main__":
    unittest.main()
