"""`holdfast lecture` on two encoders and three relays, whose source is the test picture and so never stops."""

import json
import re
import shutil
import signal
import unittest

from rig import HOLDFAST, ProcessTest, free_port, get, until

ENCODERS, RELAYS = ("encoder 1", "encoder 2"), ("relay 1", "relay 2", "relay 3")


class LecturesTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config = self.folder / "fleet.toml"
        self.ports = {name: (free_port(), free_port()) for name in ENCODERS + RELAYS}
        text = f"""fleet.encoder = {json.dumps([f"127.0.0.1:{self.ports[name][0]}" for name in ENCODERS])}
            fleet.secret = "{"s" * 32}"
            access.signing_keys = ["{"k" * 32}"]\n"""
        for name, (port, admin) in self.ports.items():
            text += f'[{name.replace(" ", "s.")}]\nlisten = "127.0.0.1:{port}"\nadmin_listen = "127.0.0.1:{admin}"\n'
        self.config.write_text(text)
        self.servers = {}
        self.serve(*self.ports)
        self.link = self.holdfast("ticket", "--bare").strip()
        self.until_told("01 of lecture has begun")

    def holdfast(self, *arguments, code=0):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code)

    def serve(self, *names):
        for name in names:
            role, number = name.split()
            self.servers[name] = self.start(HOLDFAST, role, "--id", number, "--config", self.config)
            self.assertTrue(self.servers[name].stdout.readline(), self.servers[name].log.read_text())

    def kill(self, *names):
        for name in names:
            self.servers[name].kill()
            self.servers[name].wait()

    def until_told(self, pattern):
        until(pattern, lambda: re.search(pattern, self.holdfast("lecture", "list")))

    def join(self, relay, ticket):
        status, body = get(self.ports[relay][0], f"/join?ticket={ticket}")
        return status, json.loads(body)

    def until_ended_everywhere(self, ticket):
        for relay in RELAYS:
            until(f"{relay} to refuse the link", lambda: self.join(relay, ticket)[0] == 410)

    def test_an_end_is_quiet_and_reaches_servers_that_were_away(self):
        first = self.holdfast("ticket", "--bare", "--lecture", "current").strip()
        self.kill("encoder 1")
        self.servers["relay 3"].send_signal(signal.SIGSTOP)
        self.assertRegex(self.holdfast("lecture", "end", code=1), "(?s)01 of lecture has ended.*may still serve")
        self.assertRegex(self.holdfast("lecture", "end", code=1), "(?s)nothing to end.*may still serve")
        self.servers["relay 3"].send_signal(signal.SIGCONT)
        self.until_ended_everywhere(first)
        self.serve("encoder 1")
        self.until_told("02 of lecture")
        self.holdfast("status", "--wait", "30")

    def test_a_source_that_goes_on_waits_for_a_start(self):
        self.holdfast("lecture", "end")
        until("the relay's word", lambda: self.join("relay 1", self.link)[1].get("not_started"))
        self.holdfast("status", "--wait", "30")
        self.assertRegex(self.holdfast("lecture", "list"), "02 of lecture has not begun")
        self.assertIn("nothing to end", self.holdfast("lecture", "end"))
        self.assertRegex(self.holdfast("lecture", "start"), "02 of lecture has begun")
        until("frames", lambda: "not_started" not in self.join("relay 1", self.link)[1])
        self.holdfast("status", "--wait", "30")

    def test_one_disk_is_enough_to_keep_it_ended_even_under_a_new_secret(self):
        first = self.holdfast("ticket", "--bare", "--lecture", "current").strip()
        self.holdfast("lecture", "end")
        state = self.folder / "fleet.toml.state"
        until("every disk", lambda: all(
            path.read_bytes()[3] == 2 for path in state.glob("*.plan")) and len(list(state.glob("*.plan"))) == 5)
        self.kill(*self.ports)
        kept = (state / "relay-2.lecture.plan").read_bytes()
        shutil.rmtree(state)
        state.mkdir()
        (state / "relay-2.lecture.plan").write_bytes(kept)
        (state / "encoder-1.lecture.plan").write_text("damaged")
        self.config.write_text(self.config.read_text().replace("s" * 32, "t" * 32))
        self.serve(*self.ports)
        self.until_ended_everywhere(first)
        self.assertIn("is damaged", self.servers["encoder 1"].log.read_text())

    def test_an_end_that_cannot_be_stored_says_so(self):
        self.kill(*ENCODERS)
        self.config.write_text(f'fleet.state_dir = "fleet.toml/state"\n{self.config.read_text()}')
        self.serve(*ENCODERS)
        self.until_told("has begun")
        self.assertRegex(self.holdfast("lecture", "end", code=1), "(?s)has ended.*could not store")

    def test_it_takes_the_fleet_secret_and_a_true_id(self):
        self.assertIn("the id of one of lecture", self.holdfast("lecture", "end", "0123456789abcdef", code=2))
        self.assertIn("current, next or", self.holdfast("ticket", "--bare", "--lecture", "3", code=2))
        self.config.write_text(self.config.read_text().replace("s" * 32, "t" * 32))
        self.assertIn("needs fleet.secret", self.holdfast("lecture", "end", code=1))
        self.assertIn("01 of lecture has begun", self.holdfast("lecture", "list"))


if __name__ == "__main__":
    unittest.main()
