"""A campus on loopback, whose hosts a test starts one by one."""

import contextlib
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import tomllib
import urllib.error
import urllib.request
from datetime import datetime, timedelta, timezone
from pathlib import Path

from rig import HOLDFAST, PATIENCE_S, ProcessTest, free_port, get, until

SECRET, ADMIN_TOKEN, CONTROL_TOKEN, PLATFORM_SECRET = (letter * 32 for letter in "sacp")
READER = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
WRITER = READER | {"X-Holdfast-Command": CONTROL_TOKEN}
FIRST_PORT = 11_000


def own_loopback():
    """An address that no other test has, for a whole range of ports."""
    return "127.77.{}.{}".format(*divmod(free_port(), 256))


def in_seconds(seconds):
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).isoformat(timespec="seconds")


def derive(secret, purpose):
    return hmac.digest(secret.encode(), purpose.encode(), hashlib.sha256).hex()


class ControlTest(ProcessTest):
    CONTROL_HOSTS = 1

    def database(self):
        return str(self.folder / "catalogue.sqlite")

    def setUp(self):
        super().setUp()
        self.apis = [free_port() for _ in range(self.CONTROL_HOSTS)]
        self.viewer_port, self.admin_port = {}, {}
        self.keys = tomllib.loads(self.run_to_end(HOLDFAST, "secret", "--pair"))
        text = f"""fleet = {{secret = "{SECRET}", admin_token = "{ADMIN_TOKEN}"}}
            access = {{platform_secrets = ["{PLATFORM_SECRET}"], platform_audience = "campus"}}
            [control]
            address = {[f"127.0.0.1:{port}" for port in self.apis]}
            public_keys = {self.keys["public_keys"]}\n"""
        self.hosts_config, self.config = self.folder / "hosts.toml", self.folder / "control.toml"
        self.hosts_config.write_text(text)
        self.config.write_text(f"""{text}token = "{CONTROL_TOKEN}"
            signing_keys = {self.keys["signing_keys"]}
            database = "{self.database()}"\n""")

    def serve(self, *arguments):
        server = self.start(HOLDFAST, *arguments)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def serve_control(self, index=0):
        return self.serve("control", "--config", self.config, "--listen", f"127.0.0.1:{self.apis[index]}")

    def serve_relay(self, number, *arguments):
        self.viewer_port.setdefault(number, free_port())
        admin = f"127.0.0.1:{self.admin_port.setdefault(number, free_port())}"
        return self.serve("relay", "--config", self.hosts_config, "--id", number, "--listen", self.place(number),
                          "--admin-listen", admin, *arguments)

    agent_keeps = False  # its bulletins on a disk, as a switch of recording needs

    def offer_encoders(self, count, **more):
        """Reports as an agent does, and runs none."""
        host = own_loopback()
        for port in range(FIRST_PORT, FIRST_PORT + 8 * count):
            self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind((host, port))
        offer = {"id": "agent-1", "address": f"{host}:{FIRST_PORT}", "encoders": count, "ports": 8 * count} | more
        headers = READER | {"X-Holdfast-Command": derive(SECRET, "host reports")}
        ended = threading.Event()

        def report(index):
            revision = 0
            while not ended.wait(0.3):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    said = {"offer": offer, "revision": revision, "kept": revision if self.agent_keeps else 0}
                    status, text = self.call("/reports", said, headers, index, 2)
                    if status != 204:
                        revision = json.loads(text.partition("\n")[2])["revision"] if status == 200 else 0
        for index in range(self.CONTROL_HOSTS):
            threading.Thread(target=report, args=[index], daemon=True).start()
        self.addCleanup(ended.set)

    def place(self, relay):
        return f"127.0.0.1:{self.viewer_port[relay]}"

    def kill(self, server):
        server.kill()
        server.wait()

    def holdfast(self, *arguments, code=0):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code)

    def call(self, path, body=None, headers=WRITER, index=0, timeout=PATIENCE_S):
        """Gives the status and the text. With a body it is a POST."""
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.apis[index]}{path}", data, headers)
        try:
            answer = urllib.request.urlopen(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return answer.status, answer.read().decode()

    def api(self, path, body=None, index=0):
        status, text = self.call(path, body, index=index)
        self.assertEqual(status, 200, text)
        return json.loads(text)

    def until_hosts(self, count, index=0):
        until(f"{count} hosts", lambda: count == sum(
            host["state"] == "up" for host in self.api("/hosts", index=index)["hosts"]))

    def book(self, stream, start=0, end=3600, *more):
        """Gives its id, and a ticket for it alone."""
        lecture = self.holdfast("lecture", "add", "--stream", stream, "--from", in_seconds(start),
                                "--until", in_seconds(end), *more).split()[0]
        return lecture, self.holdfast("ticket", "--bare", "--lecture", lecture).strip()

    def join(self, relay, query):
        status, body = get(self.viewer_port[relay], f"/join?{query}")
        return status, json.loads(body)

    def door(self, ticket, relay=1):
        return self.join(relay, f"ticket={ticket}")[1].get("code", "open")

    def until_door(self, ticket, state, relay=1):
        until(f"the door to be {state}", lambda: self.door(ticket, relay) == state)


class WithPostgresql:
    """Gives a ControlTest a PostgreSQL server of its own, on a socket in its folder."""

    def database(self):
        programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.data = self.folder / "postgresql"
        self.data.mkdir()
        # It refuses to run as root.
        user = []
        if os.geteuid() == 0:
            user = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups", "--pdeathsig", "KILL"]
            self.folder.chmod(0o711)
            shutil.chown(self.data, "postgres")
        self.run_to_end(*user, programs / "initdb", "--no-sync", "-A", "trust", "-U", "holdfast", "-E", "UTF8",
                        self.data, cwd="/")
        self.data.chmod(0o750)  # for control, which has no right to override that
        self.command = [*user, programs / "postgres", "-D", self.data, "-k", self.data, "-h", ""]
        self.start_database()
        return f"postgresql:///postgres?host={self.data}&user=holdfast"

    def start_database(self):
        self.postgres = self.start(*self.command, cwd="/")
        self.addCleanup(self.crash_database)
        until("PostgreSQL", lambda: subprocess.run(["pg_isready", "-q", "-h", self.data]).returncode == 0)

    def crash_database(self):
        self.postgres.send_signal(signal.SIGQUIT)
        self.postgres.wait()
