"""The operator's commands act on the right server, and their exit codes are true."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import HOLDFAST, SOURCE, SWARM_SIZE, ProcessTest, SecuredFleetTest, free_port, until


class WrongServerTest(SecuredFleetTest):
    def test_another_lectures_file_stops_nothing(self):
        port = self.relays[0].ports["admin_port"]
        self.config.write_text(self.config.read_text().replace('"lecture"', '"history"'))
        relay = ("--id", 11, "--admin", f"127.0.0.1:{port}")
        for command in (("status",), ("status", *relay), ("drain", *relay)):
            self.assertIn('carries the stream "lecture"', self.holdfast(*command, code=1))
        self.assertFalse(json.loads(self.admin(self.relays[0], "/status"))["draining"])
        self.holdfast("status", *relay, "--stream", "lecture", "--wait", 60)

    def test_a_wildcard_admin_port_is_sought_on_this_host(self):
        settings = {"HOLDFAST_RELAY_ADMIN_LISTEN": f"0.0.0.0:{self.relays[0].ports['admin_port']}",
                    "HOLDFAST_RELAY_ADVERTISE": "127.0.0.2"}
        self.assertIn("has stopped", self.holdfast("drain", "--id", 11, env=settings))


class CopyTest(ProcessTest):
    def test_one_that_a_recorder_starts_says_in_json_why_it_failed(self):
        line = self.run_to_end(HOLDFAST, "replay", self.folder, "/dev/null/copy", "--follow", code=2)
        self.assertIn("/dev/null/copy", json.loads(line)["cause"])


class StopTest(SecuredFleetTest):
    def test_a_relay_that_stops_logs_the_visits_that_it_cuts_off(self):
        self.watch()
        self.relays[1].kill()
        relay = self.relays[0]
        until("all on one relay", lambda: json.loads(self.admin(relay, "/status"))["load"]["members"] == SWARM_SIZE)
        relay.terminate()
        until("the drain", lambda: '"draining"' in relay.log.read_text())
        relay.terminate()
        self.assertEqual(relay.wait(), 0)
        lines = map(json.loads, relay.log.read_text().splitlines())
        self.assertEqual(len({line["support_code"] for line in lines if line.get("end") == "stopped"}), SWARM_SIZE)

    def test_a_drain_with_no_encoder_is_no_crash(self):
        self.watch()
        self.relays[1].kill()
        relay = self.relays[0]
        until("all on one relay", lambda: json.loads(self.admin(relay, "/status"))["load"]["members"] == SWARM_SIZE)
        self.encoder.kill()
        admin = f"127.0.0.1:{relay.ports['admin_port']}"
        self.assertIn("viewers lost nothing", self.holdfast("drain", "--admin", admin))
        self.assertEqual(relay.wait(), 0)


class WaitTest(SecuredFleetTest):
    def holdfast(self, *arguments, **options):
        output = super().holdfast(*arguments, **options)
        if arguments[0] == "init":
            # The relay that it lists never runs here.
            self.config.write_text(self.config.read_text().partition("\n[relays.1")[0])
        return output

    def test_the_shortest_wait_misses_a_relay_that_has_just_died(self):
        self.holdfast("status", "--wait", 60)
        self.relays[1].kill()
        self.relays[1].wait()
        self.assertIn("Relay 12 (down)", self.holdfast("status", "--wait", 0.1, code=1))


class BridgeAtItsTimeout(BaseHTTPRequestHandler):
    """A relay whose time runs out with no viewer and one child. Then it is gone."""

    def do_GET(self):
        status = {"role": "relay", "id": 1, "life": "a", "load": {}, "children": 1, "drain_left_s": 0.1}
        self.server.calls += 1
        self.send_response(200 if self.server.calls < 6 else 503)
        self.end_headers()
        self.wfile.write(json.dumps(status).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass


class HangsOnceEmpty(BridgeAtItsTimeout):
    def do_GET(self):
        self.server.calls += 1
        if self.server.calls >= 6:
            self.rfile.read()  # until the caller gives up
            return
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"role": "relay", "id": 1, "life": "a", "load": {}}).encode())

    do_POST = do_GET


class ExitCodeTest(ProcessTest):
    def failed_drain(self, relay):
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", free_port()), relay))
        server.calls = 0
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return self.run_to_end(HOLDFAST, "drain", "--admin", f"127.0.0.1:{server.server_port}", code=1)

    def test_a_relay_that_hangs_once_it_is_empty_has_not_stopped(self):
        self.assertIn("may not have stopped", self.failed_drain(HangsOnceEmpty))

    def test_a_drain_that_leaves_a_child_relay_has_failed(self):
        told = self.failed_drain(BridgeAtItsTimeout)
        self.assertIn("Time ran out with 0 viewers and 1 child relays left", told)

    def test_lost_output_is_an_error(self):
        records = SOURCE / "tests/lab/check/version-2"
        for command in (["secret"], ["--version"], ["dump", records], ["check", records],
                        ["sim", records / "scenario.json"], ["init", "--config", self.folder / "fleet.toml"]):
            with self.subTest(command[0]):
                told = self.run_to_end("sh", "-c", '"$@" >/dev/full', "sh", HOLDFAST, *command, code=2)
                self.assertIn("cannot write the output", told)


if __name__ == "__main__":
    unittest.main()
