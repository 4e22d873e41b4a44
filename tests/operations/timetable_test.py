"""`holdfast control` with one encoder, whose test picture never stops, and one relay."""

import json
import shutil
import unittest
import urllib.error
import urllib.request
from datetime import datetime, timedelta, timezone

from rig import HOLDFAST, ProcessTest, free_port, get, until

ADMIN_TOKEN, CONTROL_TOKEN = "a" * 32, "c" * 32


def in_seconds(seconds):
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).isoformat(timespec="seconds")


class TimetableTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config = self.folder / "fleet.toml"
        fleet, admin, self.viewers, self.api = (free_port() for _ in range(4))
        self.config.write_text(f"""
            fleet.stream = "hall"
            fleet.encoder = "127.0.0.1:{fleet}"
            fleet.secret = "{"s" * 32}"
            fleet.admin_token = "{ADMIN_TOKEN}"
            access.signing_keys = ["{"k" * 32}"]
            encoder = {{listen = "127.0.0.1:{fleet}", admin_listen = "127.0.0.1:{admin}"}}
            relay.listen = "127.0.0.1:{self.viewers}"
            control = {{address = "127.0.0.1:{self.api}", token = "{CONTROL_TOKEN}"}}""")
        self.encoder, _, self.control = (self.serve(role) for role in ("encoder", "relay", "control"))

    def serve(self, role):
        server = self.start(HOLDFAST, role, "--config", self.config)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def kill(self, server):
        server.kill()
        server.wait()

    def holdfast(self, *arguments, code=0):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code)

    def book(self, start, end):
        """Gives its id, and a ticket for it alone."""
        told = self.holdfast("lecture", "add", "--from", in_seconds(start), "--until", in_seconds(end), "--always-on")
        return told.split()[0], self.holdfast("ticket", "--bare", "--lecture", told.split()[0]).strip()

    def door(self, ticket):
        body = json.loads(get(self.viewers, f"/join?ticket={ticket}")[1])
        return body.get("code", "not_started" if body.get("not_started") else "live")

    def until_door(self, ticket, state):
        until(f"the door to be {state}", lambda: self.door(ticket) == state)

    def post(self, body, headers):
        request = urllib.request.Request(f"http://127.0.0.1:{self.api}/lectures", body.encode(), headers)
        try:
            with urllib.request.urlopen(request) as answer:
                return answer.status
        except urllib.error.HTTPError as error:
            with error:
                return error.code

    def test_one_lecture_follows_another_by_the_clock(self):
        (_, first), (second_id, second) = self.book(-60, 25), self.book(30, 3600)
        self.until_door(first, "live")
        self.assertEqual(self.door(second), "not_yet_valid")
        self.until_door(second, "live")
        self.assertEqual(self.door(first), "ended")
        until("the list", lambda: [row.split()[3] for row in self.holdfast("lecture", "list").splitlines()] ==
              ["ended", "begun"])
        self.assertIn("removed", self.holdfast("lecture", "remove", second_id))
        self.until_door(second, "ended")
        self.holdfast("status", "--wait", "30")

    def test_a_lecture_needs_no_control_and_an_old_database_brings_none_back(self):
        lecture, ticket = self.book(0, 3600)
        self.until_door(ticket, "live")
        self.kill(self.control)
        database = self.folder / "fleet.toml.state/catalogue.sqlite"
        shutil.copy(database, self.folder / "old")
        self.kill(self.encoder)
        self.serve("encoder")
        self.holdfast("status", "--wait", "30")
        self.assertEqual(self.door(ticket), "live")
        self.assertIn("does not answer", self.holdfast("lecture", "list", code=1))

        self.control = self.serve("control")
        self.assertIn("ended", self.holdfast("lecture", "end", lecture))
        self.kill(self.control)
        shutil.copy(self.folder / "old", database)
        self.serve("control")
        until("the list", lambda: "ended" in self.holdfast("lecture", "list"))
        self.until_door(ticket, "ended")

    def test_an_end_waits_for_an_encoder_that_is_down(self):
        lecture, ticket = self.book(0, 3600)
        self.until_door(ticket, "live")
        self.kill(self.encoder)
        self.assertIn("no encoder of the stream answers", self.holdfast("lecture", "end", lecture, code=1))
        self.serve("encoder")
        self.until_door(ticket, "ended")

    def test_a_file_is_booked_but_for_the_rows_that_are_named(self):
        file = self.folder / "term.csv"
        times = f"{in_seconds(3600)},{in_seconds(7200)}"
        file.write_text(f"stream,from,until,title\nhall,{times},Zoë's\nlab,{times},\n"
                        f"hall,{in_seconds(0)},{in_seconds(3700)},\n")
        for _ in range(2):
            told = self.holdfast("lecture", "add", "--csv", file, code=1)
            self.assertRegex(told, "(?s)line 3: .*none of that name.*line 4: .*hall has lecture")
        self.kill(self.control)
        self.serve("control")
        self.assertRegex(self.holdfast("lecture", "list"), r"\A\w{16} .* planned  hall  Zoë's\n\Z")

    def test_a_change_takes_both_tokens_and_a_sound_body(self):
        body = json.dumps({"stream": "hall", "from": in_seconds(3600), "until": in_seconds(7200)})
        reader = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        writer = reader | {"X-Holdfast-Command": CONTROL_TOKEN}
        self.assertEqual(self.post(body, {"X-Holdfast-Command": CONTROL_TOKEN}), 401)
        self.assertEqual(self.post(body, reader | {"X-Holdfast-Command": ADMIN_TOKEN}), 403)
        for bad in ("", "[]", "[" * 8000 + "]" * 8000, body.replace('"hall"', "7"), body.replace("+00:00", "")):
            self.assertEqual(self.post(bad, writer), 400, bad[:80])
        self.assertIn("No lecture is booked", self.holdfast("lecture", "list"))
        self.assertEqual(self.post(body, writer), 200)


if __name__ == "__main__":
    unittest.main()
