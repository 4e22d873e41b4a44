"""`holdfast control` and a relay, on SQLite, and with two control hosts on a PostgreSQL server of the test's own."""

import base64
import hashlib
import hmac
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from control_rig import (ADMIN_TOKEN, CONTROL_TOKEN, PLATFORM_SECRET, READER, SECRET, ControlTest, WithPostgresql,
                         derive, in_seconds)
from rig import HOLDFAST, until


def token(secret, **claims):
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")
    parts = ({"alg": "HS256"}, {"aud": "campus", "exp": int(time.time()) + 600} | claims)
    text = b".".join(encode(json.dumps(part).encode()) for part in parts)
    return (text + b"." + encode(hmac.digest(secret.encode(), text, hashlib.sha256))).decode()


class RunningTest(ControlTest):
    def setUp(self):
        super().setUp()
        self.controls = [self.serve_control(index) for index in range(self.CONTROL_HOSTS)]
        self.relay = self.serve_relay(1)
        self.offer_encoders(4)
        for index in range(self.CONTROL_HOSTS):
            self.until_hosts(2, index)


class SqliteTest(RunningTest):
    def test_one_lecture_follows_another_by_the_clock(self):
        (_, first), (second_id, second) = self.book("hall", -60, 25), self.book("hall", 30)
        course = self.holdfast("ticket", "--bare", "--stream", "hall").strip()
        self.until_door(first, "open")
        self.assertEqual((self.door(second), self.door(course)), ("not_yet_valid", "open"))
        visit = self.join(1, f"ticket={course}")[1]
        self.until_door(second, "open")
        self.assertEqual((self.door(first), self.door(visit["ticket"]), self.door(course)), ("ended", "ended", "open"))
        self.assertEqual(self.door(f"{course}&lecture={visit['lecture']}&since={visit['time']}"), "ended")
        until("the list", lambda: [each["state"] for each in self.api("/lectures")["lectures"]] == ["ended", "open"])
        self.assertIn(second_id, self.holdfast("lecture", "keys", "hall"))
        self.assertIn("no stream that has one booked", self.holdfast("lecture", "keys", "hal", code=2))
        self.assertIn("removed", self.holdfast("lecture", "remove", second_id))
        self.assertEqual((self.door(second), self.door(course)), ("ended", "not_yet_valid"))

    def test_an_old_database_drops_no_lecture_and_brings_none_back(self):
        early, early_ticket = self.book("hall")
        self.until_door(early_ticket, "open")
        self.kill(self.controls[0])
        shutil.copy(self.database(), self.folder / "old")
        self.assertIn("does not answer", self.holdfast("lecture", "list", code=1))
        control = self.serve_control()
        self.assertIn("ended", self.holdfast("lecture", "end", early))
        late, late_ticket = self.book("lab")
        self.until_door(late_ticket, "open")

        self.kill(control)
        self.kill(self.relay)
        self.serve_relay(1)
        self.assertEqual((self.door(early_ticket), self.door(late_ticket)), ("ended", "open"))
        shutil.copy(self.folder / "old", self.database())
        control = self.serve_control()
        self.until_door(self.book("annex")[1], "open")
        self.assertEqual((self.door(early_ticket), self.door(late_ticket)), ("ended", "open"))
        self.assertEqual([self.api(f"/lectures/{each}")["state"] for each in (early, late)], ["ended", "open"])

        self.kill(control)
        os.remove(self.database())
        self.serve_control()
        until("the lecture", lambda: late in self.holdfast("lecture", "list"))
        self.until_hosts(2)
        self.until_door(self.book("cellar")[1], "open")
        self.assertEqual(self.door(late_ticket), "open")

    def test_the_signing_key_is_replaced(self):
        def restart(old, new):
            for file in (self.config, self.hosts_config):
                file.write_text(file.read_text().replace(str(old), str(new)))
            self.kill(self.controls[0])
            self.kill(self.relay)
            self.controls[0], self.relay = self.serve_control(), self.serve_relay(1)

        lecture, old_link = self.book("hall")
        old_pass = until("a pass", lambda: self.join(1, f"ticket={old_link}")[1].get("ticket"))
        keys = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))
        both = self.keys["public_keys"] + keys["public_keys"]
        restart(self.keys["public_keys"], both)
        restart(self.keys["signing_keys"], keys["signing_keys"])
        tickets = (old_link, old_pass, self.holdfast("ticket", "--bare", "--lecture", lecture).strip())
        self.assertEqual([self.door(each) for each in tickets], ["open"] * 3)
        restart(both, keys["public_keys"])
        self.until_door(tickets[2], "open")
        self.assertEqual([self.door(each) for each in tickets[:2]], ["forged"] * 2)

    def test_a_ticket_opens_its_own_stream_and_no_relay_can_make_one(self):
        (hall, _), (_, lab) = self.book("hall"), self.book("lab")
        self.until_door(lab, "open")
        answer = self.join(1, f"ticket={lab}&stream=hall")[1]
        self.assertEqual(answer["stream"], "lab")
        self.assertEqual(self.door(answer["ticket"]), "open")
        self.assertEqual(self.join(1, f"ticket={lab}&lecture={hall}")[0], 410)
        self.assertEqual(self.join(1, "stream=hall")[0], 401)
        self.assertEqual(self.door(token(PLATFORM_SECRET, stream="hall")), "open")
        self.assertEqual(self.door(token(PLATFORM_SECRET) + "&stream=hall"), "wrong_stream")
        public = self.keys["public_keys"][0]
        for key in (SECRET, public, derive(SECRET + public, "platform passes")):
            self.assertEqual(self.door(token(key, stream="hall")), "forged")
        self.assertIn("ever booked", self.holdfast("ticket", "--bare", "--stream", "zoology", code=1))

    def test_a_file_is_booked_but_for_the_rows_that_are_named(self):
        file = self.folder / "term.csv"
        times = f"{in_seconds(3600)},{in_seconds(7200)}"
        file.write_text(f"stream,from,until,title,class_size\nhall,{times},Zoë's\nlab,{times},,9000\n"
                        f"hall,{in_seconds(7000)},{in_seconds(9000)},\n")
        for counts in ("1 booked, 0 unchanged", "0 booked, 1 unchanged"):
            told = self.holdfast("lecture", "add", "--csv", file, code=1)
            self.assertRegex(told, f"(?s){counts}, 2 refused.*line 3: .*class needs 9000.*line 4: .*hall has lecture")
        self.kill(self.controls[0])
        self.serve_control()
        self.assertRegex(self.holdfast("lecture", "list"), r"\A\w{16} .* planned  hall  Zoë's\n\Z")

    def test_a_booking_that_is_changed_keeps_the_fields_that_are_left_out(self):
        self.agent_keeps = True

        def fields():
            lecture, = self.api("/lectures")["lectures"]
            lecture |= self.api(f"/lectures/{lecture['lecture']}/keys", "{}")
            return [lecture.get(name) for name in ("title", "class_size", "max_mbps", "input", "record")]

        start = in_seconds(3600)
        add = ("lecture", "add", "--stream", "hall", "--from", start, "--until")
        self.holdfast(*add, in_seconds(7200), "--title", "Forces", "--class-size", 9, "--max-mbps", 4,
                      "--input", "test", "--record")
        self.holdfast(*add, in_seconds(7800))
        self.assertEqual(fields(), ["Forces", 9, 4, "test", True])
        answer = self.api("/timetable", f"stream,from,until,class_size\nhall,{start},{in_seconds(8400)},\n")
        self.assertEqual(answer["overruled"], [{"line": 2, "reason": "until, class_size stay as ordered"}])
        self.assertEqual(fields(), ["Forces", 9, 4, "test", True])
        self.holdfast("lecture", "no-record", "hall")
        self.assertEqual(fields(), ["Forces", 9, 4, "test", None])
        self.holdfast("lecture", "record", "hall")
        self.holdfast(*add, in_seconds(7800), "--class-size", "")
        self.assertEqual(fields(), ["Forces", 30, 4, "test", True])
        self.holdfast(*add, in_seconds(7800), "--title", "", "--no-record")
        self.assertEqual(fields(), ["", 30, 4, "test", None])

    def test_a_change_takes_both_tokens_and_a_sound_body(self):
        body = json.dumps({"stream": "hall", "from": in_seconds(3600), "until": in_seconds(7200)})
        self.assertEqual(self.call("/lectures", body, {"X-Holdfast-Command": CONTROL_TOKEN})[0], 401)
        reader = READER | {"X-Holdfast-Command": ADMIN_TOKEN}
        for path in ("/lectures", "/tickets", "/reports", "/hosts/relay-1/retire"):
            self.assertEqual(self.call(path, body, reader)[0], 403)
        self.assertEqual(self.call("/timetable", " " * 20_000, reader)[0], 413)
        for bad in ("", "[]", "[" * 8000 + "]" * 8000, body.replace('"hall"', "[7]"), body.replace("+00:00", ""),
                    body.replace("{", '{"class-size": 900,')):
            self.assertEqual(self.call("/lectures", bad)[0], 400, bad[:80])
        self.assertIn("No lecture is booked", self.holdfast("lecture", "list"))
        self.assertEqual(self.call("/lectures", body)[0], 200)

        context = ssl.create_default_context(cadata=self.holdfast("admin-certificate"))
        context.check_hostname = False
        request = urllib.request.Request(f"https://127.0.0.1:{self.apis[0]}/lectures", headers=READER)
        with urllib.request.urlopen(request, context=context) as answer:
            self.assertEqual(len(json.load(answer)["lectures"]), 1)


class OwnNetworkTest(ControlTest):
    def test_hosts_and_commands_use_tls_beyond_loopback(self):
        if "INSIDE" not in os.environ:
            if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
                self.skipTest("it needs a network namespace")
            script = 'ip link set lo up && ip address add 192.0.2.1 dev lo && INSIDE=1 "$@"'
            self.run_to_end("unshare", "--net", "sh", "-c", script, "sh", sys.executable, "-B", __file__,
                            "OwnNetworkTest")
            return
        for file in (self.config, self.hosts_config):
            file.write_text(file.read_text().replace("127.0.0.1", "192.0.2.1"))
        self.serve("control", "--config", self.config, "--listen", f"0.0.0.0:{self.apis[0]}")
        for relay, more in ((1, []), (2, ["--fleet-listen", "192.0.2.1:7402"])):
            self.viewer_port[relay] = 4430 + relay
            self.serve("relay", "--config", self.hosts_config, "--id", relay, "--listen", f"0.0.0.0:{4430 + relay}",
                       "--advertise", "192.0.2.1", *more)
        self.offer_encoders(1)
        self.until_hosts(3)
        self.until_door(self.book("hall")[1], "open", relay=2)
        self.assertRegex(self.api("/hosts")["hosts"][0]["address"], r"^192\.0\.2\.1:")


class PostgresqlTest(WithPostgresql, RunningTest):
    CONTROL_HOSTS = 2

    def test_two_hosts_never_book_more_than_fits(self):
        times = {"from": in_seconds(3600), "until": in_seconds(7200), "title": "'); -- Zoë $1"}
        with ThreadPoolExecutor(20) as threads:
            answers = threads.map(lambda n: self.call("/lectures", times | {"stream": f"s{n}"}, index=n % 2), range(20))
            self.assertEqual(sorted(status for status, _ in answers), [200] * 4 + [409] * 16)
        self.assertEqual([each["title"] for each in self.api("/lectures", index=1)["lectures"]], [times["title"]] * 4)

    def test_the_other_host_steers_while_one_stands_still(self):
        def steering():
            return [index for index in (0, 1) if self.api("/hosts", index=index)["steers"]]
        _, first = self.book("hall")
        self.until_door(first, "open")
        paused = self.controls[until("one to steer", steering)[0]]
        paused.send_signal(signal.SIGSTOP)
        _, second = self.book("lab")
        self.until_door(second, "open")
        paused.send_signal(signal.SIGCONT)
        self.kill(next(each for each in self.controls if each is not paused))
        self.until_door(self.book("annex")[1], "open")
        self.assertEqual((self.door(first), self.door(second)), ("open", "open"))

    def test_status_and_doctor_name_a_lost_control_host_and_a_lost_database(self):
        def card():
            return next(each["text"] for each in self.api("/status", index=1)["findings"] if each["area"] == "control")
        until("both", lambda: card().startswith("2 control hosts in service."))
        self.kill(self.controls[0])
        until("one to be missed", lambda: "control-1 is down" in card())
        self.crash_database()
        until("the database to be missed", lambda: "database fails" in card())
        self.assertRegex(self.holdfast("status", code=1), "control +bad .*database fails")
        self.assertRegex(self.holdfast("doctor", code=1), "(?s)FAIL +control 1 +API.*FAIL +control 2 +database")

    def test_a_crash_of_the_database_loses_nothing_and_hosts_are_served_meanwhile(self):
        lecture, ticket = self.book("hall")
        self.until_door(ticket, "open")
        last, _ = self.book("lab", 3600, 7200)
        self.crash_database()
        self.assertIn("503: PostgreSQL", self.holdfast("lecture", "list", code=1))
        self.serve_relay(2)
        self.until_door(ticket, "open", relay=2)
        self.start_database()
        self.assertIn(last, self.holdfast("lecture", "list"))
        self.holdfast("lecture", "end", lecture)
        self.until_door(ticket, "ended")


if __name__ == "__main__":
    unittest.main()
