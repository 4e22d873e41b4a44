"""What dashboards and scripts took from earlier releases is still there. Their folders hold their output."""

import re
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import HOLDFAST, SOURCE, ProcessTest, SecuredFleetTest, free_port, until, write_small_scenario

RELEASES = [SOURCE / "tests/operations" / release for release in ("0.3.0", "0.5.0")]


def series_in(metrics):
    """Each metric's type, and each series with the names of its labels."""
    lines = (line for line in metrics.splitlines() if not line.startswith("# HELP"))
    return {line if line.startswith("#") else re.sub(r'="[^"]*"| \S+$', "", line) for line in lines}


class UpgradeTest(SecuredFleetTest):
    def test_every_metric_keeps_its_name_its_type_and_its_labels(self):
        self.watch()
        for role, server in (("encoder", self.encoder), ("relay", self.relays[0])):
            old = series_in("".join((release / f"{role}.metrics").read_text() for release in RELEASES))
            self.assertGreater(len(old), 50)
            until("the fleet's figures", lambda: "holdfast_fleet_relay_seats{" in self.admin(self.encoder, "/metrics"))
            self.assertEqual(old - series_in(self.admin(server, "/metrics")), set())

    def test_every_command_keeps_its_flags(self):
        for line in "".join((release / "flags.txt").read_text() for release in RELEASES).splitlines():
            command, *flags = line.split()
            now = re.findall(r"--[a-z0-9-]+", self.holdfast(command, "--help"))
            # The changelog says that this one is gone.
            self.assertEqual(set(flags) - set(now) - {"--save-versions"}, set(), command)


class OldScenariosTest(ProcessTest):
    def test_those_of_the_stored_records_still_run(self):
        scenarios = sorted(SOURCE.glob("tests/lab/check/version-*/scenario.json"))
        self.assertGreaterEqual(len(scenarios), 6)
        for scenario in scenarios:
            self.assertIn("All twelve checks hold", self.run_to_end(HOLDFAST, "sim", scenario))


class OldAnswers(BaseHTTPRequestHandler):
    """Answers /status as an encoder of the last release did, and /join as its relay did."""

    def do_GET(self):
        text = (RELEASES[-1] / f"{self.path[1:].partition('?')[0]}.json").read_text()
        self.send_response(200)
        body = re.sub(r"127.0.0.1:\d+", f"127.0.0.1:{self.server.server_port}", text).encode()
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class OldServersTest(ProcessTest):
    def setUp(self):
        super().setUp()
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", free_port()), OldAnswers))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.place = f"127.0.0.1:{server.server_port}"

    def test_swarm_names_the_protocol(self):
        told = self.run_to_end(HOLDFAST, "swarm", write_small_scenario(self.folder, 5),
                               "--relay", f"{self.place},{self.place}", code=2)
        self.assertIn("it speaks protocol 3", told)

    def test_status_names_the_version(self):
        self.assertIn("runs version 0.5.0", self.run_to_end(HOLDFAST, "status", "--admin", self.place))

    def test_doctor_names_the_version_of_each(self):
        config = self.folder / "fleet.toml"
        config.write_text(f"""fleet.encoder = "{self.place}"
            encoder = {{listen = "{self.place}", admin_listen = "{self.place}"}}
            relays.1 = {{listen = "{self.place}", admin_listen = "{self.place}"}}""")
        told = self.run_to_end(HOLDFAST, "doctor", "--config", config, code=1)
        self.assertRegex(told, r"FAIL +encoder +version +0.5.0 there.*upgrade and restart it")
        self.assertRegex(told, r"FAIL +relay 1 +version +protocol 4 there")
        self.assertNotIn("exception", told)


if __name__ == "__main__":
    unittest.main()
