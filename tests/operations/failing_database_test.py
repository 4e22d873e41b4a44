"""Control on PostgreSQL servers that turn read-only, stand still, or cannot hold every name."""

import contextlib
import http.client
import itertools
import os
import re
import shutil
import signal
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from control_rig import ControlTest, WithPostgresql
from rig import HOLDFAST, SOURCE, free_port, until


class FailingDatabaseTest(WithPostgresql, ControlTest):
    CONTROL_HOSTS = 2

    def sql(self, data, *statements):
        commands = [word for each in statements for word in ("-c", each)]
        return self.run_to_end("psql", "-XAtq", "-h", data, "-U", "holdfast", "postgres", *commands)

    def use(self, url):
        self.config.write_text(re.sub(r'database = ".*"', f'database = "{url}"', self.config.read_text()))

    def serve_on_two_servers(self):
        """Gives the folder of the second, which begins as a copy of the first."""
        self.kill(self.serve_control())
        self.crash_database()
        second = self.folder / "second"
        self.run_to_end("cp", "-a", self.data, second)
        self.start_database()
        server = self.start(*(second if word == self.data else word for word in self.command), cwd="/")
        self.addCleanup(lambda: server.send_signal(signal.SIGQUIT) or server.wait())
        until("the second server", lambda: "ready to accept connections" in server.log.read_text())
        self.use(f"postgresql:///postgres?host={self.data},{second}&user=holdfast")
        self.serve_control()
        self.offer_encoders(1)
        self.api("/revocations", {"students": ["before"]})
        return second

    def signal_database(self, number):
        pid = self.postgres.pid
        os.kill(pid, number)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child), number)

    def assert_in_use(self, data):
        until("a change to be taken", lambda: self.call("/revocations", {"students": ["after"]})[0] == 200)
        self.assertIn("after", self.sql(data, "SELECT student FROM revocations"))
        helm = "SELECT revision FROM revisions WHERE name = 'helm'"
        before = self.sql(data, helm)
        until("control to steer", lambda: self.sql(data, helm) != before and self.call("/readyz")[0] == 200)

    def test_control_leaves_a_server_that_turns_read_only(self):
        second = self.serve_on_two_servers()
        self.sql(self.data, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
        until("the switch", lambda: self.sql(self.data, "SHOW transaction_read_only") == "on\n")
        self.assert_in_use(second)

    def test_control_leaves_a_server_that_stands_still(self):
        second = self.serve_on_two_servers()
        self.addCleanup(self.signal_database, signal.SIGCONT)
        self.signal_database(signal.SIGSTOP)
        self.assert_in_use(second)

    def test_a_removal_is_confirmed_by_another_host_if_the_first_cannot_tell(self):
        self.serve_control(1)
        self.serve_relay(1)
        self.offer_encoders(1)
        self.until_hosts(2, 1)
        lecture, ticket = self.book("hall")
        self.until_door(ticket, "open")

        class Behind(BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response_only(202 if self.path.endswith("/remove") else 503)
                self.end_headers()
                self.wfile.write(answer)
        answer = self.call(f"/lectures/{lecture}", index=1)[1].encode()
        first = self.enterContext(ThreadingHTTPServer(("127.0.0.1", self.apis[0]), Behind))
        threading.Thread(target=first.serve_forever, daemon=True).start()
        self.addCleanup(first.shutdown)
        self.holdfast("lecture", "remove", lecture)
        self.until_door(ticket, "ended")

    def test_a_host_that_stops_within_a_transaction_holds_the_other_up_only_briefly(self):
        first, _ = self.serve_control(0), self.serve_control(1)

        def keep_writing():
            with contextlib.suppress(OSError, http.client.HTTPException):
                for path in itertools.cycle(("/revocations", "/revocations/undo")):
                    self.call(path, {"students": list(range(2000))})

        def stop_it_in_one():
            first.send_signal(signal.SIGSTOP)
            return self.sql(self.data, "SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE granted AND "
                            "locktype = 'advisory' AND state LIKE 'idle in%'") or first.send_signal(signal.SIGCONT)
        threading.Thread(target=keep_writing, daemon=True).start()
        until("a transaction", stop_it_in_one)
        stopped_at = time.monotonic()
        self.api("/revocations", {"students": ["ada"]}, index=1)
        self.assertLess(time.monotonic() - stopped_at, 8)
        first.send_signal(signal.SIGCONT)
        until("it to go on", lambda: self.call("/revocations", {"students": ["eve"]})[0] == 200)
        self.assertNotRegex(first.log.read_text(), r"(?m)^[^{]", "the server's notice is logged as plain text")

    def test_control_starts_before_its_database_and_shows_that_it_waits(self):
        self.crash_database()
        self.serve_control()
        self.assertEqual([self.call(path)[0] for path in ("/readyz", "/lectures")], [503, 503])
        self.start_database()
        self.api("/revocations", {"students": ["ada"]})
        until("control to be ready", lambda: self.call("/readyz")[0] == 200)

    def test_a_database_in_latin1_is_refused(self):
        self.sql(self.data, "CREATE DATABASE old ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
        self.use(f"postgresql:///old?host={self.data}&user=holdfast")
        control = self.start(HOLDFAST, "control", "--config", self.config)
        self.assertEqual(control.stdout.readline(), "")
        self.assertEqual(control.wait(), 2)
        self.assertIn("LATIN1", control.log.read_text())

    def test_the_manuals_url_verifies_the_server_by_the_systems_authorities(self):
        certificate, key, port = self.data / "server.crt", self.data / "server.key", free_port()
        self.run_to_end("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=db.example.edu",
                        "-keyout", key, "-out", certificate)
        shutil.chown(key, self.data.owner())
        self.crash_database()
        self.postgres = self.start(*self.command, "-h", "127.0.0.1", "-p", port, "-l", cwd="/")
        until("the server", lambda: "ready to accept connections" in self.postgres.log.read_text())
        url = re.search(r'^database = "(.*)"', (SOURCE / "docs/control.md").read_text(), re.MULTILINE)[1]
        self.use(url.replace("/etc/ssl/certs/ca-certificates.crt", str(certificate))
                 + f"&hostaddr=127.0.0.1&port={port}&dbname=postgres")
        self.serve_control()
        self.api("/revocations", {"students": ["ada"]})


if __name__ == "__main__":
    unittest.main()
