"""`init`, `status` and `doctor` on a campus of real processes."""

import json
import re
import signal
import socket
import subprocess
import time
import tomllib
import unittest

from control_rig import derive, in_seconds, own_loopback
from rig import HOLDFAST, PATIENCE_S, ProcessTest, free_port, get, until


class CampusTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config, self.hosts_config = self.folder / "holdfast.toml", self.folder / "hosts.toml"
        self.port, self.relays_admin = free_port(), free_port()
        self.holdfast("init", "--control", f"127.0.0.1:{self.port}", "--ingest", f"127.0.0.1:{free_port()}",
                      "--agent", own_loopback(), own_loopback(),
                      "--relay", *(f"127.0.0.1:{free_port()}" for _ in range(3)))

    def holdfast(self, *arguments, code=0, config=None):
        return self.run_to_end(HOLDFAST, *arguments, "--config", config or self.config, code=code)

    def serve(self, *arguments, config=None):
        server = self.start(HOLDFAST, *arguments, "--config", config or self.hosts_config, "--state-dir", self.folder)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        # An agent then stops its encoders.
        self.addCleanup(server.wait)
        self.addCleanup(server.send_signal, signal.SIGINT)
        return server

    def serve_campus(self, third_relays_config=None):
        self.control = self.serve("control", config=self.config)
        for number in (1, 2):
            self.serve("agent", "--id", number, "--max-leaders", 4)
            self.serve("relay", "--id", number, "--admin-listen", "127.0.0.1:0")
        self.serve("relay", "--id", 3, "--admin-listen", f"127.0.0.1:{self.relays_admin}", config=third_relays_config)

    def changed(self, file, key, value):
        copy = self.folder / f"other-{key}.toml"
        copy.write_text(re.sub(f"\n{key} = .*", f"\n{key} = {json.dumps(value)}", file.read_text()))
        return copy

    def admin(self, port, path):
        token = re.search('admin_token = "(.*)"', self.config.read_text())[1]
        return get(port, path, {"Authorization": f"Bearer {token}"})

    def test_a_campus_is_well_while_idle_and_names_a_lecture_that_cannot_start(self):
        self.serve_campus()
        self.assertEqual(self.holdfast("status", "--wait", 60).count(" good     "), 6 + 6)
        self.assertRegex(self.holdfast("doctor", code=1), "FAIL .* ingest-1 is in this file, and has not reported")
        self.serve("ingest", "--id", 1)
        until("the ingest host", lambda: "ingest-1" in self.holdfast("status"))
        self.assertNotRegex(self.holdfast("doctor"), "warn|skip")
        self.assertEqual(self.admin(self.relays_admin, "/readyz")[0], 200)
        self.assertNotIn("holdfast_relay_attached", self.admin(self.relays_admin, "/metrics")[1], "it would page")
        for path in ("/", "/status", "/metrics", "/summary", "/status?stream=law"):
            self.assertEqual(get(self.port, path)[0], 401)

        for stream, source in (("law", "test"), ("film", self.folder / "missing.mp4")):
            self.holdfast("lecture", "add", "--stream", stream, "--from", in_seconds(0), "--until", in_seconds(3600),
                          "--input", source, "--title", "{name} 50%")
        self.assertIn("Stream law", self.holdfast("status", "--stream", "law", "--wait", 60))
        until("the cause", lambda: "missing.mp4" in self.admin(self.port, "/status")[1])
        self.assertRegex(self.holdfast("status", code=1), r"\nfilm +open.*\{name\} 50%\n +encoder .*\nlaw +live")
        self.assertIn("no open lecture", self.holdfast("status", "--stream", "art", code=1))
        subprocess.run(["promtool", "check", "metrics"], input=self.admin(self.port, "/metrics")[1], text=True,
                       check=True)
        self.control.kill()
        self.assertIn("does not answer", self.holdfast("status", code=1))
        self.assertRegex(self.holdfast("doctor", code=1), r"(?s)FAIL +control 1 +API.*ok +relay 3 +WebTransport")

    def test_a_wait_covers_a_listed_host_that_is_still_starting(self):
        self.serve_campus()
        until("the hosts", lambda: len(json.loads(self.admin(self.port, "/hosts")[1])["hosts"]) == 5)
        began_at = time.monotonic()
        self.holdfast("status", "--wait", 60)
        self.assertGreaterEqual(time.monotonic() - began_at, 5, "ingest-1 was given no time to report")

    def test_a_relay_that_is_retired_in_mid_lecture_is_not_missed(self):
        self.serve_campus()
        self.holdfast("status", "--wait", 60)
        self.holdfast("lecture", "add", "--from", in_seconds(0), "--until", in_seconds(3600), "--input", "test")
        self.holdfast("status", "--stream", "lecture", "--wait", 60)
        self.serve("relay", "--id", 4, "--listen", f"127.0.0.1:{free_port()}", "--admin-listen", "127.0.0.1:0")
        self.holdfast("host", "retire", "relay-1")
        until("the lecture to let it go", lambda: sorted(
            relay["id"] for relay in json.loads(self.admin(self.port, "/status?stream=lecture")[1])["relays"]
        ) == [2, 3, 4])
        self.assertRegex(self.holdfast("status", "--wait", 60), "relay-1 +retired")

    def test_an_encoder_that_is_moved_on_purpose_is_no_trouble(self):
        self.serve_campus()
        self.holdfast("status", "--wait", 60)
        self.holdfast("lecture", "add", "--from", in_seconds(0), "--until", in_seconds(3600), "--input", "test")
        self.holdfast("status", "--stream", "lecture", "--wait", 60)
        self.serve("agent", "--id", 3, "--max-leaders", 4, "--address", f"{own_loopback()}:7500")
        self.holdfast("host", "retire", "agent-1")
        self.assertNotIn("restarted", self.holdfast("status", "--stream", "lecture", "--wait", 60))

    def test_doctor_names_each_key_that_differs(self):
        stranger = self.changed(self.hosts_config, "public_keys", ["ab" * 32])
        self.serve_campus(third_relays_config=stranger)
        until("the relay to be missed", lambda: "takes no plan" in self.admin(self.port, "/status")[1])
        told = self.holdfast("doctor", code=1)
        self.assertRegex(told, "FAIL .* relay-3 is failing.*control.public_keys")
        self.assertEqual(re.findall(r"FAIL +(relay \d) +tickets", told), ["relay 3"])
        for config, cause in ((stranger, "keys .*control.public_keys lacks"),
                              (self.changed(self.config, "token", "t" * 32), "keys .*another control.token"),
                              (self.changed(self.config, "admin_token", "t" * 32), "API .*another fleet.admin_token")):
            self.assertRegex(self.holdfast("doctor", code=1, config=config), f"FAIL +control 1 +{cause}")

    def test_a_relays_host_has_no_cameras_password_and_no_presenters_key(self):
        relays_config, disk = self.folder / "relays.toml", self.folder / "relay-1.bulletin"
        self.serve("control", config=self.config)
        self.serve("relay", "--id", 1, "--admin-listen", "127.0.0.1:0", config=relays_config)
        for role in ("agent", "ingest"):
            log = self.serve(role, "--id", 1, config=relays_config).log
            until("its refusal", lambda log=log: "another control.input_secret" in log.read_text())
        self.serve("agent", "--id", 2, "--max-leaders", 4)
        until("the hosts", lambda: self.holdfast("host", "list").count(" up ") == 2)
        server = self.enterContext(socket.create_server(("127.0.0.1", free_port())))
        camera = f"rtsp://127.0.0.1:{server.getsockname()[1]}/its-password"
        lecture = self.holdfast("lecture", "add", "--stream", "botany", "--from", in_seconds(0), "--until",
                                in_seconds(3600), "--class-size", 5, "--input", camera).split()[0]
        until("the lecture on its disk", lambda: disk.exists() and lecture in disk.read_text())
        secrets = tomllib.loads(self.config.read_text())
        for secret in (secrets["control"]["signing_keys"][0], secrets["control"]["input_secret"], "its-password"):
            self.assertNotIn(secret, relays_config.read_text() + disk.read_text())
        keys = self.holdfast("lecture", "keys", "botany")
        self.assertNotIn(derive(secrets["fleet"]["secret"], f"presenter {lecture}")[:32], keys)
        server.settimeout(PATIENCE_S)
        self.assertIn(b"its-password", self.enterContext(server.accept()[0]).recv(4096))

    def test_init_writes_all_files_or_none(self):
        self.assertNotRegex(self.hosts_config.read_text(), "signing_keys|\ntoken")
        self.assertEqual(self.hosts_config.stat().st_mode & 0o777, 0o640)
        other, before = self.folder / "other.toml", self.hosts_config.read_text()
        for flags, cause in ((["--control", "c", "--agent", "a", "--relay", "r"], "hosts.toml: File exists"),
                             (["--control", "c", "--relay", "r"], "needs --relay and --agent"),
                             (["--control", "c", "d", "--agent", "a", "--relay", "r"], "need --database"),
                             (["--agent", "a"], "need --control")):
            self.assertIn(cause, self.holdfast("init", *flags, config=other, code=2))
            self.assertFalse(other.exists())
        self.assertEqual(self.hosts_config.read_text(), before)


if __name__ == "__main__":
    unittest.main()
