"""Prometheus, status, doctor and drain, against a running fleet."""

import json
import re
import signal
import socket
import subprocess
import unittest
import urllib.parse

from rig import HOLDFAST, SOURCE, SWARM_SIZE, SecuredFleetTest, free_port, get, until


class MonitoringTest(SecuredFleetTest):
    def start_prometheus(self):
        """With the manual's own configuration, pointed at this fleet."""
        text = re.search(r"```yaml\n(.*?)```", (SOURCE / "docs/monitoring.md").read_text(), re.S)[1]
        targets = [f"127.0.0.1:{server.ports['admin_port']}" for server in (self.encoder, *self.relays)]
        text = re.sub(r"targets: .*", f"targets: {targets}", text)
        text = text.replace("/usr/share/holdfast", str(SOURCE / "packaging"))
        (self.folder / "prometheus.yml").write_text(text.replace("/etc/prometheus", str(self.folder)))
        (self.folder / "holdfast-token").write_text(self.setting("fleet", "admin_token"))
        (self.folder / "holdfast-admin.pem").write_text(self.holdfast("admin-certificate"))
        port = free_port()
        self.start("prometheus", f"--config.file={self.folder}/prometheus.yml",
                   f"--storage.tsdb.path={self.folder}/data", f"--web.listen-address=127.0.0.1:{port}")
        until("Prometheus", lambda: get(port, "/-/ready")[0] == 200)
        return port

    def test_prometheus_scrapes_the_metrics_and_loads_the_rules(self):
        self.watch()
        port = self.start_prometheus()

        def query(text):
            body = get(port, "/api/v1/query?query=" + urllib.parse.quote(text))[1]
            return json.loads(body)["data"]["result"]

        until("three targets", lambda: query("sum(up) == 3"))
        until("members", lambda: query("holdfast_fleet_members > 0") and query("holdfast_relay_members > 0"))
        rules_text = (SOURCE / "packaging/alerts.yml").read_text()
        groups = json.loads(get(port, "/api/v1/rules")[1])["data"]["groups"]
        rules = [rule for group in groups for rule in group["rules"]]
        self.assertEqual([rule["name"] for rule in rules], re.findall(r"alert: (\w+)", rules_text))
        # recording_test and campus_test do this for the other groups.
        for metric in set(re.findall(r"holdfast_\w+", rules_text.partition("name: holdfast-archives")[0])):
            self.assertTrue(query(metric), f"a rule reads {metric}, which no server exports")
        for server in (self.encoder, self.relays[0]):
            subprocess.run(["promtool", "check", "metrics"], input=self.admin(server, "/metrics"), text=True,
                           check=True)

    def test_status_and_doctor_follow_the_fleet(self):
        self.assertRegex(self.doctor(), r"ok +relay 11 +WebTransport")
        # The encoder read the file while it listed relay 1, which never started.
        until("relay 1 to be missed", lambda: self.status()["relays"][0]["state"] == "unheard")
        self.assertRegex(self.holdfast("status", code=1), r"2 of 3 relays attached. Relay 1 \(unheard\)")
        self.relays[0].send_signal(signal.SIGSTOP)
        until("the relay to be dropped", lambda: self.status()["fleet"]["relays"] == 1)
        self.assertRegex(self.doctor(code=1), r"(?s)relay 11 is not attached.*FAIL +relay 11 +page")
        self.encoder.send_signal(signal.SIGSTOP)
        self.assertIn("does not answer", self.holdfast("status", code=1))
        until("the other to notice", lambda: get(self.relays[1].ports["admin_port"], "/readyz")[0] == 503)

    def test_the_doctors_ticket_cannot_be_swapped_for_a_visit(self):
        with socket.create_server(("127.0.0.1", 0)) as page:
            url = {"HOLDFAST_FLEET_URL": f"http://127.0.0.1:{page.getsockname()[1]}"}
            self.doctor(env=url, code=1)
            with page.accept()[0] as connection:
                target = connection.recv(4096).decode().split()[1]
        answer = json.loads(get(self.relays[0].ports["viewer_port"], target)[1])
        self.assertEqual(answer["ticket"], target.partition("=")[2])

    def test_links_that_cannot_be_saved_are_an_error(self):
        script = ["sh", "-c", '"$0" ticket >/dev/full', HOLDFAST]
        self.assertIn("No space", self.run_to_end(*script, env=self.environment(), code=2))

    def test_drain_moves_the_viewers_and_never_hits_another_relay(self):
        self.watch()
        admin = f"127.0.0.1:{self.relays[0].ports['admin_port']}"
        self.assertIn("is relay 11", self.holdfast("drain", "--id", 12, "--admin", admin, code=1))
        self.assertIn("is relay 11", self.holdfast("status", "--id", 12, "--admin", admin, "--wait", 0.5, code=1))
        self.assertIn("has stopped", self.holdfast("drain", "--id", 11, "--admin", admin))
        self.assertEqual(self.relays[0].wait(), 0)
        until("all on the other relay",
              lambda: json.loads(self.admin(self.relays[1], "/status"))["load"]["members"] == SWARM_SIZE)


if __name__ == "__main__":
    unittest.main()
