"""Who is kept out of a running fleet, with WebTransport left to web/tests/fleet.test.js."""

import json
import secrets
import signal
import unittest

from rig import HOLDFAST, SecuredFleetTest, get, until

UPGRADE = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13",
           "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA=="}


class RefusalsTest(SecuredFleetTest):
    def refusals(self, reason):
        prefix = f'holdfast_relay_ticket_refusals_total{{reason="{reason}"}} '
        lines = self.admin(self.relays[0], "/metrics").splitlines()
        return next(int(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))

    def join(self, ticket):
        return get(self.relays[0].ports["viewer_port"], f"/join?ticket={ticket}")

    def test_each_bad_ticket_is_refused_at_join_and_websocket_and_never_logged(self):
        port = self.relays[0].ports["viewer_port"]
        tickets = {
            "missing": "",
            "malformed": "nonsense",
            "expired": self.holdfast("ticket", "--bare", "--from", "2020-01-01T09:00Z", code=1).split()[0],
            "forged": self.ticket(env={"HOLDFAST_ACCESS_SIGNING_KEYS": secrets.token_hex(32)}),
            "wrong_stream": self.ticket("--stream", "seminar"),
        }
        for reason, ticket in tickets.items():
            with self.subTest(reason):
                expected = 401 if reason == "missing" else 403
                status, body = self.join(ticket)
                self.assertEqual((status, json.loads(body)["code"]), (expected, reason))
                self.assertNotIn("contacts", body)
                self.assertEqual(get(port, f"/watch?ticket={ticket}", UPGRADE)[0], expected)
                self.assertEqual(self.refusals(reason), 2)

        good = self.ticket()
        self.assertEqual(self.join(good)[0], 200)
        self.assertEqual(get(port, f"/watch?ticket={good}", UPGRADE)[0], 101)

        hidden = [good, tickets["expired"], tickets["forged"], *self.setting("access", "signing_keys"),
                  self.setting("fleet", "secret"), self.setting("fleet", "admin_token")]
        for server in (self.encoder, *self.relays):
            told = server.log.read_text() + self.admin(server, "/status") + self.admin(server, "/metrics")
            for secret in hidden:
                self.assertNotIn(secret[-20:], told)

    def test_a_relay_with_the_wrong_fleet_secret_gets_nothing_and_both_sides_say_why(self):
        wrong = {"HOLDFAST_FLEET_SECRET": secrets.token_hex(32)}
        stranger = self.serve("relay", "--id", 66, env=wrong)
        for server in (self.encoder, stranger):
            until("the cause in the log", lambda: "wrong fleet secret" in server.log.read_text())
        self.assertEqual(get(stranger.ports["admin_port"], "/readyz")[0], 503)
        self.assertEqual([relay["id"] for relay in self.status()["relays"] if relay["capacity"]], [11, 12])
        self.assertIn("another fleet.secret", self.doctor(env=wrong, code=1))

    def test_a_relay_of_another_stream_is_refused_by_name(self):
        relay = self.serve("relay", "--id", 0, "--stream", "seminar")
        until("the cause", lambda: "another fleet.stream" in get(relay.ports["admin_port"], "/readyz")[1])
        until("the encoder to know", lambda: any(each["state"] == "rejected" for each in self.status()["relays"]))
        text = self.config.read_text()
        self.config.write_text(text.replace("\n[relays.1]", "\n[relays.0]\nmax_viewers = 0\n\n[relays.1]"))
        self.assertIn("relay 0 is rejected. It has another fleet.stream", self.doctor(code=1))

    def test_the_doctors_own_ticket_is_not_refused_in_a_later_lecture(self):
        self.holdfast("lecture", "end", first := json.loads(self.join(self.ticket())[1])["lecture"])
        until("the next lecture", lambda: first not in self.join(self.ticket("--valid", "1d"))[1])
        self.holdfast("lecture", "start")
        until("two relays", lambda: self.status()["fleet"]["relays"] == 2)
        for relay in self.relays:
            until("the stream", lambda: get(relay.ports["admin_port"], "/readyz")[0] == 200)
        self.assertRegex(self.doctor(), "ok .* WebTransport")

    def test_students_reach_no_admin_page(self):
        student = {"Authorization": f"Bearer {self.ticket()}"}
        for path in ("/status", "/metrics", "/drain", "/fleet.js"):
            self.assertEqual(get(self.relays[0].ports["viewer_port"], path, student)[0], 404)
            for server in (self.encoder, self.relays[0]):
                self.assertEqual(get(server.ports["admin_port"], path, student)[0], 401)

    def test_keys_rotate_on_a_reload_and_a_bad_file_changes_nothing(self):
        old_key, new_key = self.setting("access", "signing_keys")[0], secrets.token_hex(32)
        old_link, text = self.ticket(), self.config.read_text()

        def reload(keys, logged):
            before = self.relays[0].log.read_text().count(logged)
            self.config.write_text(text.replace(f'["{old_key}"]', json.dumps(keys)))
            self.relays[0].send_signal(signal.SIGHUP)
            until(logged, lambda: self.relays[0].log.read_text().count(logged) > before)

        reload([new_key, old_key], "ticket keys reloaded")
        new_link = self.ticket()
        self.assertEqual([self.join(link)[0] for link in (old_link, new_link)], [200, 200])
        reload([new_key], "ticket keys reloaded")
        reload([], "ticket keys not reloaded")
        self.assertEqual([self.join(link)[0] for link in (old_link, new_link, "")], [403, 200, 401])

    def test_no_server_starts_beyond_loopback_without_credentials(self):
        for role in ("encoder", "relay"):
            self.assertIn("holdfast init", self.run_to_end(HOLDFAST, role, "--listen", "0.0.0.0:0", code=2))


if __name__ == "__main__":
    unittest.main()
