"""One host's part in poll.py. The hosts share nothing but the plan and the time."""

import ipaddress
import json
import os
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
from contextlib import ExitStack, suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from poll_plan import (ADMIN_PORT, AGENT_PORT, ANSWER_WITHIN_S, CONTROL_DOWN_S, CONTROL_PORT, FLEET_PORT, INGEST_PORT,
                       RELAY_DOWN_S, STREAM, VIEWER_PORT, Plan)

Process = subprocess.Popen[bytes]
SWARM_AT_S = -8
# Of the students of a relay that is killed, so many run on other hosts, lest one card carry all their streams.
SCATTERED_PCT = 50


def end_with_its_children(process: Process) -> None:
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


class Host:
    def __init__(self, folder: Path, name: str, program: Path, records: Path, start_at: float) -> None:
        self.folder, self.name, self.program, self.records, self.start_at = folder, name, program, records, start_at
        self.plan = Plan.load(folder)
        self.is_loopback = ipaddress.ip_address(socket.gethostbyname(name)).is_loopback
        self.own = name if self.is_loopback else "127.0.0.1"
        config = tomllib.loads((folder / "control.toml").read_text())
        self.headers = {"Authorization": f"Bearer {config['fleet']['admin_token']}",
                        "X-Holdfast-Command": config["control"]["token"]}
        self.running = ExitStack()

    def play(self) -> None:
        self.records.mkdir(parents=True)
        with self.running:
            self.lead() if self.name == self.plan.control else self.relay(self.plan.relays.index(self.name))

    def until(self, at_s: float) -> None:
        time.sleep(max(self.start_at + at_s - time.time(), 0))

    def start(self, log: str, *words: object) -> Process:
        with open(self.records / f"{log}.log", "a") as file:
            process = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *map(str, words)], stdout=file, stderr=file,
                                       stdin=subprocess.DEVNULL, process_group=0)
        self.running.enter_context(process)
        self.running.callback(end_with_its_children, process)
        return process

    def serve(self, role: str, *flags: object) -> Process:
        config = self.folder / ("control.toml" if role == "control" else "hosts.toml")
        return self.start(role, self.program, role, "--config", config, "--state-dir", self.records / "state", *flags)

    def ask(self, port: int, path: str, body: object = None) -> str:
        request = urllib.request.Request(f"http://{self.own}:{port}{path}",
                                         None if body is None else json.dumps(body).encode(), self.headers)
        with urllib.request.urlopen(request, timeout=10) as answer:
            return str(answer.read().decode())

    def api(self, path: str, body: object = None) -> Any:
        return json.loads(self.ask(CONTROL_PORT, path, body))

    def serve_control(self) -> Process:
        return self.serve("control", "--listen", f"{self.name if self.is_loopback else '0.0.0.0'}:{CONTROL_PORT}")

    def await_hosts(self) -> None:
        while time.time() < self.start_at + SWARM_AT_S:
            with suppress(OSError):
                if sum(each["state"] == "up" for each in self.api("/hosts")["hosts"]) == len(self.plan.relays) + 2:
                    return
            time.sleep(0.2)
        raise SystemExit("not every host was up in time")

    def open_lecture(self) -> str:
        """Gives its path in the API."""
        self.serve("agent", "--id", 1, "--max-leaders", 2, "--address", f"{self.name}:{AGENT_PORT}", "--threads", 1)
        self.serve("ingest", "--id", 1, "--listen", f"{self.own}:{INGEST_PORT}")
        self.await_hosts()
        begins, ends = (datetime.fromtimestamp(time.time() + each, timezone.utc).isoformat(timespec="seconds")
                        for each in (0, 3600))
        booking = {"stream": STREAM, "from": begins, "until": ends, "class_size": self.plan.students, "max_mbps": 0.3}
        lecture = f"/lectures/{self.api('/lectures', booking)['lecture']}"
        fps = self.plan.fps
        self.start("ffmpeg", "ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", f"testsrc=size=320x180:rate={fps}",
                   "-c:v", "libx264", "-tune", "zerolatency", "-g", fps, "-threads", 1, "-pix_fmt", "yuv420p",
                   "-f", "mpegts", self.api(f"{lecture}/keys", {})["presenter_urls"][0])
        return lecture

    def lead(self) -> None:
        control = self.serve_control()
        forum = self.open_lecture() + "/forum"
        polls = {}
        for phase in self.plan.phases:
            self.until(phase.from_s)
            if phase.has_poll:
                order = {"text": "Which of these?", "choices": list("abcd"), "open": True}
                polls[phase.name] = self.api(f"{forum}/polls", order)["poll"]
            if phase.victim is not None:
                self.until(phase.from_s + CONTROL_DOWN_S[0])
                control.kill()
                self.until(phase.from_s + CONTROL_DOWN_S[1])
                control = self.serve_control()
        self.until(self.plan.phases[-1].until_s + 2)
        (self.records / "answers.csv").write_text(self.ask(CONTROL_PORT, f"{forum}/answers.csv"))
        (self.records / "forum.json").write_text(json.dumps(self.api(forum) | {"by_phase": polls}))

    def serve_relay(self, number: int) -> Process:
        seats = 2 * self.plan.students // (len(self.plan.relays) - 1)
        return self.serve(
            "relay", "--id", number, "--listen", f"{self.name}:{VIEWER_PORT}", "--fleet-listen",
            f"{self.name}:{FLEET_PORT}", "--admin-listen", f"{self.own}:{ADMIN_PORT}", "--threads", self.plan.threads,
            "--certificate", self.folder / f"{self.name}.pem", "--private-key", self.folder / f"{self.name}.key",
            "--max-viewers", seats, "--egress-mbps", 100_000)

    def start_swarm(self, number: int) -> Process:
        relays = self.plan.relays
        return self.start(
            "swarm", self.program, "swarm", self.folder / "class.json", "--ticket", (self.folder / "link").read_text(),
            "--relay", ",".join(f"https://{each}:{VIEWER_PORT}" for each in relays), "--ca-file",
            self.folder / "authority.pem", "--student-tickets", self.folder / "tickets", "--answers",
            self.records / "answers.jsonl", "--answer-within", ANSWER_WITHIN_S, "--viewer-time", "modelled", "--share",
            f"{number + 1}/{len(relays)}", "--by-home", "--scatter-pct", SCATTERED_PCT, "--scatter",
            ",".join(str(each.victim) for each in self.plan.phases if each.victim is not None),
            "--start-at", self.start_at)

    def relay(self, number: int) -> None:
        relay = self.serve_relay(number)
        self.until(SWARM_AT_S)
        swarm = self.start_swarm(number)
        dies_at, returns_at = next(([each.from_s + after_s for after_s in RELAY_DOWN_S] for each in self.plan.phases
                                    if each.victim == number), (None, None))
        known: set[str] = set()
        with open(self.records / "metrics.log", "w") as log:
            for second in range(self.plan.phases[-1].until_s + 3):
                self.until(second)
                if second == dies_at:
                    relay.kill()
                elif second == returns_at:
                    relay = self.serve_relay(number)
                with suppress(OSError):
                    lines = {each for each in self.ask(ADMIN_PORT, "/metrics").splitlines() if each[0] != "#"}
                    log.writelines(f"{second} {each}\n" for each in sorted(lines - known))
                    known = lines
        swarm.wait(30)
