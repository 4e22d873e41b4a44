"""What control confirms takes effect, and nothing that comes late undoes it."""

import contextlib
import http.client
import json
import os
import signal
import socket
import sqlite3
import subprocess
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

from control_rig import READER, SECRET, WRITER, ControlTest, derive, in_seconds
from known_issue import known_issue
from rig import HOLDFAST, until


class KeptChangesTest(ControlTest):
    def setUp(self):
        super().setUp()
        self.control, self.relay = self.serve_control(), self.serve_relay(1)
        self.offer_encoders(4)
        self.until_hosts(2)
        self.hall = {"stream": "hall", "from": in_seconds(-60), "until": in_seconds(3600)}

    @contextlib.contextmanager
    def locked_database(self):
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database:
            database.execute("BEGIN IMMEDIATE")
            yield

    def open_hall(self):
        lecture = self.api("/lectures", self.hall)["lecture"]
        ticket = self.api("/tickets", {"lecture": lecture})["ticket"]
        self.until_door(ticket, "open")
        return lecture, ticket

    def streams(self):
        return [each["stream"] for each in self.api("/lectures")["lectures"]]

    def test_a_request_whose_caller_has_given_up_changes_nothing(self):
        body = json.dumps(self.hall)
        head = "".join(f"{name}: {value}\r\n" for name, value in (WRITER | {"Content-Length": len(body)}).items())
        with self.locked_database(), socket.create_connection(("127.0.0.1", self.apis[0])) as line:
            line.sendall(f"POST /lectures HTTP/1.1\r\nHost: localhost\r\n{head}\r\n{body}".encode())
            self.assertEqual(self.streams(), [], "a question waits for no change")
        self.assertEqual(self.call("/lectures", self.hall, WRITER | {"X-Holdfast-Timeout": "0"})[0], 503)
        self.book("lab")
        self.assertEqual(self.streams(), ["lab"])

    def test_a_repeat_gets_the_first_answer_and_changes_nothing(self):
        headers = WRITER | {"Idempotency-Key": "first"}
        answer = self.call("/lectures", self.hall, headers)
        self.holdfast("lecture", "remove", json.loads(answer[1])["lecture"])
        self.assertEqual(self.call("/lectures", self.hall, headers), answer)
        self.assertEqual(self.streams(), [])

    def test_the_repeat_of_a_refused_request_is_refused(self):
        lecture = self.api("/lectures", self.hall)["lecture"]
        rival, headers = self.hall | {"from": in_seconds(600)}, WRITER | {"Idempotency-Key": "rival"}
        answer = self.call("/lectures", rival, headers)
        self.assertEqual(answer[0], 409)
        self.holdfast("lecture", "remove", lecture)
        self.assertEqual(self.call("/lectures", rival, headers), answer)
        self.assertEqual(self.streams(), [])

    def test_an_end_is_confirmed_only_once_it_outlasts_the_database(self):
        lecture, ticket = self.open_hall()
        self.relay.send_signal(signal.SIGSTOP)
        self.assertEqual(self.call(f"/lectures/{lecture}/end", "")[0], 202)
        self.relay.send_signal(signal.SIGCONT)
        until("a confirmation", lambda: self.call(f"/lectures/{lecture}/end", "")[0] == 200)
        self.kill(self.control)
        os.remove(self.database())
        self.serve_control()
        until("the lecture", lambda: self.streams() == ["hall"])
        self.assertEqual(self.api("/lectures", self.hall)["lecture"], lecture)
        self.until_door(self.book("lab")[1], "open")
        self.assertEqual(self.door(ticket), "ended")

    def test_a_cancellation_too_is_confirmed_only_once_a_host_keeps_it(self):
        self.open_hall()
        lecture, _ = self.book("hall", 900_000, 903_600)
        self.relay.send_signal(signal.SIGSTOP)
        self.assertNotEqual(self.call(f"/lectures/{lecture}/remove", "", WRITER | {"X-Holdfast-Timeout": "2"})[0], 200)
        self.relay.send_signal(signal.SIGCONT)
        until("a confirmation", lambda: self.call(f"/lectures/{lecture}/remove", "")[0] == 200)

    def test_a_lecture_that_is_made_longer_as_it_ends_goes_on_or_the_change_is_refused(self):
        lecture, ticket = self.open_hall()
        end = time.time() + 5
        self.call("/lectures", self.hall | {"until": in_seconds(4)})
        with ThreadPoolExecutor() as threads, self.locked_database():
            answer = threads.submit(self.call, "/lectures", self.hall)
            time.sleep(max(0, end - time.time()))
        self.until_door(self.book("lab")[1], "open")
        self.assertIn((answer.result()[0], self.door(ticket)), [(200, "open"), (409, "ended")])

    def test_the_link_of_a_cancelled_lecture_says_that_it_has_ended(self):
        lecture, ticket = self.book("hall", 900_000, 903_600)
        self.holdfast("lecture", "remove", lecture)
        self.until_door(self.book("hall")[1], "open")
        self.assertEqual(self.door(ticket), "ended")

    def test_the_link_of_tomorrows_lecture_says_when_that_is(self):
        _, ticket = self.book("hall", 86_400, 90_000)
        self.until_door(ticket, "not_yet_valid")
        self.assertAlmostEqual(self.join(1, f"ticket={ticket}")[1].get("starts", 0), time.time() + 86_400, delta=300)

    def test_an_emptied_catalogue_gives_no_answer_before_the_hosts_have_handed_theirs_back(self):
        lecture, _ = self.open_hall()
        self.kill(self.control)
        self.relay.send_signal(signal.SIGSTOP)
        os.remove(self.database())
        self.serve_control()
        with ThreadPoolExecutor() as threads:
            began, answer = time.time(), threads.submit(self.call, f"/lectures/{lecture}")
            time.sleep(0.2)
            self.relay.send_signal(signal.SIGCONT)
            self.assertTrue(answer.result()[0] == 200 or time.time() - began > 0.5)

    @known_issue("empty-catalogue", "404 not found in")
    def test_an_emptied_catalogue_does_not_deny_an_open_lecture_while_its_relay_is_unheard(self):
        lecture, _ = self.open_hall()
        self.kill(self.control)
        self.relay.send_signal(signal.SIGSTOP)
        os.remove(self.database())
        self.serve_control()
        self.assertIn(self.call(f"/lectures/{lecture}/end", "")[0], (202, 503))

    def test_a_host_that_lacks_the_new_key_is_named_though_there_is_no_new_bulletin(self):
        self.open_hall()
        keys = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))
        text = self.config.read_text().replace("public_keys = [", f"public_keys = {keys['public_keys']}"[:-1] + ", ")
        self.config.write_text(text.replace(str(self.keys["signing_keys"]), str(keys["signing_keys"])))
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database:
            database.execute("CREATE TRIGGER stays BEFORE UPDATE ON revisions WHEN old.name = 'bulletin' "
                             "BEGIN SELECT RAISE(IGNORE); END")
        self.kill(self.control)
        self.serve_control()
        until("its fault", lambda: "control.public_keys" in self.call("/hosts")[1])

    def test_a_row_does_not_swallow_another_of_its_stream_and_start(self):
        row = ",".join(self.hall.values())
        answer = self.api("/timetable", f"stream,from,until,class_size\n{row},20\n{row},2\n{row},20\n")
        self.assertEqual([(each["line"], each["reason"][:6]) for each in answer["refused"]], [(3, "line 2")])
        self.assertEqual([each["class_size"] for each in self.api("/lectures")["lectures"]], [20])

    def test_a_timetable_of_almost_8_mib_is_booked(self):
        row = f"{','.join(self.hall.values())},{'x' * 900}\n"
        self.assertEqual(self.api("/timetable", "stream,from,until,notes\n" + row * 8500)["booked"], 1)

    def test_a_database_that_takes_no_writes_shows_while_nothing_is_due(self):
        def is_stale():
            report = {"offer": {"id": "relay-9", "address": "127.0.0.1:9", "contact": "127.0.0.1:9"}}
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.apis[0])) as line:
                line.request("POST", "/reports", json.dumps(report),
                             READER | {"X-Holdfast-Command": derive(SECRET, "host reports")})
                answer = line.getresponse()
                self.assertEqual(answer.status, 200)
                return "X-Holdfast-Stale" in answer.headers
        self.open_hall()
        with contextlib.closing(sqlite3.connect(self.database(), timeout=60)) as database:
            database.execute("CREATE TRIGGER fails BEFORE UPDATE ON revisions BEGIN SELECT RAISE(FAIL, 'full'); END")
            until("the fault", lambda: self.call("/readyz")[0] == 503)
            until("hosts to be told", is_stale)
            database.execute("DROP TRIGGER fails")
        until("its end", lambda: self.call("/readyz")[0] == 200 and not is_stale())

    def test_a_host_stores_its_bulletin_once_it_can_again(self):
        self.open_hall()
        folder = self.folder / "hosts.toml.state"
        folder.rename(self.folder / "aside")
        folder.touch()
        self.until_door(self.book("lab")[1], "open")
        until("its fault", lambda: "cannot store" in self.call("/hosts")[1])
        folder.unlink()
        folder.mkdir(exist_ok=True)
        until("the end of it", lambda: "cannot store" not in self.call("/hosts")[1])
        self.assertIn('"lab"', (folder / "relay-1.bulletin").read_text())

    def test_a_host_whose_disk_hangs_follows_the_bulletin_and_says_so(self):
        self.open_hall()
        draft = self.folder / "hosts.toml.state" / "relay-1.bulletin.new"
        until("a pipe in place of its draft", lambda: subprocess.call(["mkfifo", draft]) == 0)
        self.until_door(self.book("lab")[1], "open")
        until("its fault", lambda: "too slow" in self.call("/hosts")[1])

    def test_hosts_store_the_signature_of_a_new_key(self):
        self.open_hall()
        keys = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))
        for file in (self.config, self.hosts_config):
            text = file.read_text().replace("public_keys = [", f"public_keys = {keys['public_keys']}"[:-1] + ", ")
            file.write_text(text.replace(str(self.keys["signing_keys"]), str(keys["signing_keys"])))
        self.kill(self.relay)
        self.kill(self.control)
        disk = self.folder / "hosts.toml.state" / "relay-1.bulletin"
        old = disk.read_text()
        # With no write, control can make no new bulletin that would have the new signature anyway.
        self.run_to_end("sqlite3", self.database(), "CREATE TRIGGER stays BEFORE UPDATE ON revisions "
                        "WHEN old.name = 'bulletin' BEGIN SELECT RAISE(IGNORE); END")
        self.serve_control()
        self.serve_relay(1)
        until("the new signature", lambda: disk.read_text() != old)


if __name__ == "__main__":
    unittest.main()
