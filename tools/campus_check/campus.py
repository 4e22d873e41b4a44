"""A campus as `holdfast init` writes it, and the ways in which clients reach it. Each of them is recorded."""

import http.client
import json
import socket
import ssl
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from datetime import datetime, timezone
from itertools import count
from pathlib import Path
from typing import Any

from borrowed import CERTIFICATES
from hosts import DATABASE, NAMES, ROLES, Database, Host, role_of
from network import Network, dns_name
from record import Entry, Pen

PORTS = {"control": 7404, "relay": 443, "recorder": 8443}
TIMEOUT_S = 2.0


def iso(at: float) -> str:
    return datetime.fromtimestamp(at, timezone.utc).isoformat(timespec="seconds")


class Campus:
    def __init__(self, folder: Path, program: Path, has_postgresql: bool, status_wait_s: int) -> None:
        self.folder, self.program, self.status_wait_s = folder, program, status_wait_s
        names = [name for name in NAMES if has_postgresql or name not in (DATABASE, *ROLES["control"][1:])]
        self.controls = [name for name in ROLES["control"] if name in names]
        self.note = Pen(folder).note
        self.closing = threading.Event()
        self.network = Network(NAMES, folder)
        self.hosts = {name: (Database if name == DATABASE else Host)(name, folder, program) for name in names}
        subprocess.run(["sh", "-c", CERTIFICATES], cwd=folder, check=True, capture_output=True)
        self.output("init", *(f"--database=postgresql://holdfast@{dns_name(name)}/postgres" if name == DATABASE
                              else f"--{role_of(name)}={dns_name(name)}" for name in names))
        file = folder / "holdfast.toml"
        file.write_text(file.read_text().replace("\n[control]\n", "\n[control]\nattendance_days = 30\n"))
        config = tomllib.loads(file.read_text())
        self.tokens = {"Authorization": f"Bearer {config['fleet']['admin_token']}",
                       "X-Holdfast-Command": config["control"]["token"]}
        self.tls = ssl.create_default_context(cafile=folder / "ca.crt", cadata=self.output("admin-certificate"))
        for host in self.hosts.values():
            host.install()
            host.start()
        self.output("status", "--wait", "60")

    def rounds(self, pause_s: float) -> Iterator[int]:
        for number in count():
            if self.closing.wait(pause_s):
                return
            yield number

    def command(self, what: str, *words: str, **fields: Any) -> Entry:
        sent = time.time()
        done = subprocess.run([self.program, *words, "--config", self.folder / "holdfast.toml"], text=True,
                              capture_output=True)
        return self.note(what, sent=sent, words=words, code=done.returncode, output=done.stdout, errors=done.stderr,
                         **fields)

    def output(self, *words: str) -> str:
        done = self.command("setup", *words)
        assert done["code"] == 0, done
        return str(done["output"]).strip()

    def connect(self, host: str, timeout_s: float = TIMEOUT_S) -> ssl.SSLSocket:
        name = "holdfast-admin" if role_of(host) == "control" else dns_name(host)
        link = socket.create_connection((dns_name(host), PORTS[role_of(host)]), timeout_s)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.tls.wrap_socket(link, server_hostname=name)

    def ask(self, what: str, host: str, path: str, body: Entry | str | None = None,
            headers: dict[str, str] | None = None, timeout_s: float = TIMEOUT_S, is_noted: bool = True,
            **fields: Any) -> Entry:
        """With a body it is a POST. The `status` is 0 if no answer came."""
        sent, status, answer = time.time(), 0, {}
        connection = http.client.HTTPConnection(dns_name(host))
        try:
            connection.sock = self.connect(host, timeout_s)
            connection.request("GET" if body is None else "POST", path,
                               json.dumps(body) if isinstance(body, dict) else body,
                               (self.tokens if role_of(host) == "control" else {}) | (headers or {}))
            response = connection.getresponse()
            text = response.read().decode()
            status, answer = response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            answer = {"text": repr(error)}
        finally:
            connection.close()
        if not is_noted:
            return {"status": status, "answer": answer}
        return self.note(what, sent=sent, host=host, path=path.partition("?")[0], body=body, status=status,
                         answer=answer, **fields)
