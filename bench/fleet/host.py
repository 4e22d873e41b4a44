#!/usr/bin/env python3
"""Runs one host's part of a load test: its server, that relay's viewers, its faults and the probe.

Start it on every host. The run begins 25 s after the last has started. Afterwards it hands its records to judge.py.
"""

import argparse
import asyncio
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from layout import (ADMIN_PORT, ENCODER_ADMIN_PORTS, ENCODER_HOSTS, FLEET_PORT, PROGRAM, RECORDS_PORT, VIEWER_PORT,
                    Layout, read_lectures)
from probe import Probe

CLOCK_HEARD_S = 2
LECTURES_APART_S = 7  # so that they do not all turn a page at once
ENCODERS_S, RELAYS_S, SWARM_S = 21, 20, 15  # seconds before the start
EVERY_ENCODER = 0xFFFFFFFF
HUB_AGREED_S = 1.2
HUB_CHILDREN = 12  # in a flat fleet a relay is the spare of fewer
HOSTS_PATIENCE_S = 120
JUDGE_PATIENCE_S = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder that plan.py wrote")
    parser.add_argument("--host", required=True, help="this host's name in the plan")
    parser.add_argument("--records", required=True, type=Path, help="a new folder, best in /dev/shm")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set-clock", action="store_true", help="first step this host's clock to the first host's")
    parser.add_argument("--relay-share", type=float, default=0.4,
                        help="of this host's cores; its viewers have the rest, or with 1 share them all")
    parser.add_argument("--scatter-pct", type=int, default=100,
                        help="of the viewers of a relay that may be broken, so many run on its region's other hosts")
    parser.add_argument("--keep", action="store_true", help="leave the records in place, for you to copy")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def now_us() -> int:
    return time.time_ns() // 1000


def on_cores(cores: list[int]) -> list[str]:
    """What runs a command on those cores, for no longer than this process lives."""
    return ["setpriv", "--pdeathsig=KILL", "taskset", "--cpu-list", ",".join(map(str, cores))]


@contextmanager
def cut_off() -> Iterator[None]:
    table = "table inet holdfast_load_test"
    rules = (f"{table} {{\n chain in {{ type filter hook input priority 0; udp dport {FLEET_PORT} drop; }}\n"
             f" chain out {{ type filter hook output priority 0; udp sport {FLEET_PORT} drop; }}\n}}\n")
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete {table}"], check=True)


@contextmanager
def starved(share: float) -> Iterator[None]:
    """Any thread on this host is left about that share of a core."""
    rivals = [subprocess.Popen([*on_cores([core]), "sha256sum", "/dev/zero"])
              for _ in range(round(1 / share) - 1) for core in os.sched_getaffinity(0)]
    try:
        yield
    finally:
        for rival in rivals:
            rival.kill()
        for rival in rivals:
            rival.wait()


@contextmanager
def paused(server: subprocess.Popen[bytes]) -> Iterator[None]:
    os.kill(server.pid, signal.SIGSTOP)
    yield
    os.kill(server.pid, signal.SIGCONT)


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.layout = Layout.load(arguments.plan)
        self.index = self.layout.hosts.index(arguments.host)
        self.is_encoder = self.index < ENCODER_HOSTS
        self.probe = Probe(self.layout.hosts, self.index)
        self.number = self.index if self.is_encoder else self.index - ENCODER_HOSTS  # as in the records
        cores = sorted(os.sched_getaffinity(0))
        self.server_cores = cores if self.is_encoder else cores[:max(round(len(cores) * arguments.relay_share), 1)]
        self.swarm_cores = cores[len(self.server_cores):] or cores
        self.server: subprocess.Popen[bytes] | None = None  # its relay, or its encoder of the first lecture
        self.other_encoders: list[subprocess.Popen[bytes]] = []
        self.swarm: subprocess.Popen[bytes] | None = None
        self.summary: dict[str, Any] = {"host": arguments.host, "cpu_s": 0.0, "most_children": 0, "troubles": []}

    async def until(self, at_s: float) -> None:
        await asyncio.sleep(self.probe.start_at + at_s - time.time())

    def launch(self, name: str, cores: list[int], *words: object) -> subprocess.Popen[bytes]:
        with open(self.arguments.records / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [*on_cores(cores), self.arguments.program, *map(str, words), "--records", self.arguments.records],
                stdout=log, stderr=log,
                env=None if self.is_encoder else os.environ | self.layout.environment)
        self.probe.processes[name] = process.pid
        return process

    def start_encoder(self, name: str, lecture: int) -> subprocess.Popen[bytes]:
        plan = self.arguments.plan
        return self.launch(
            name, self.server_cores, "encoder", "--config", plan / f"{self.layout.streams[lecture]}.toml",
            "--state-dir", self.arguments.records / name, "--id", self.number + 1, "--scenario", plan / "scenario.json",
            "--seed", self.arguments.seed + lecture,
            "--screen-started-us", (self.probe.start_at - ENCODERS_S - LECTURES_APART_S * lecture) * 1_000_000)

    def start_relay(self) -> subprocess.Popen[bytes]:
        plan, host, state = self.arguments.plan, self.arguments.host, self.arguments.records / "server"
        state.mkdir(exist_ok=True)
        if len(self.layout.streams) > 1:
            shutil.copy(plan / "bulletin", state / f"relay-{self.number}.bulletin")
        return self.launch(
            "server", self.server_cores, "relay", "--config", plan / "holdfast.toml", "--state-dir", state,
            "--id", self.number, "--certificate", plan / f"{host}.pem", "--private-key", plan / f"{host}.key")

    def start_server(self) -> None:
        self.server = self.start_encoder("server", 0) if self.is_encoder else self.start_relay()

    async def find_targets(self) -> list[int]:
        """The relays that a fault names, and the hubs."""
        is_named = any(self.number in fault["who"].get("relay_ids", []) for fault in self.layout.faults)
        is_one = not self.is_encoder and (is_named or await self.children() >= HUB_CHILDREN)
        return [host - ENCODER_HOSTS for host in await asyncio.wait_for(self.probe.poll(is_one), HOSTS_PATIENCE_S)]

    def start_swarm(self, scattered: list[int]) -> None:
        plan, hosts = self.arguments.plan, self.layout.relay_hosts
        self.swarm = self.launch(
            "swarm", self.swarm_cores, "swarm", plan / "scenario.json", "--seed", self.arguments.seed, "--by-home",
            "--at-home", "--share", f"{self.number + 1}/{len(hosts)}", "--start-at", self.probe.start_at,
            "--scatter-pct", self.arguments.scatter_pct, *(f"--scatter={relay}" for relay in scattered),
            "--ca-file", plan / "authority.pem", "--relay", ",".join(f"https://{host}:{VIEWER_PORT}" for host in hosts))

    def note(self, name: str, **fields: Any) -> None:
        with open(self.arguments.records / "host.hfnotes", "a") as notes:
            print(json.dumps({"note": name, "version": 2, **fields}), file=notes)

    def kill(self, server: subprocess.Popen[bytes]) -> None:
        self.server = None
        os.kill(server.pid, signal.SIGKILL)
        _, status, usage = os.wait4(server.pid, 0)
        server.returncode = os.waitstatus_to_exitcode(status)
        if server.returncode != -signal.SIGKILL:
            self.summary["troubles"].append(f"its server had ended by itself, with {server.returncode}")
        self.summary["cpu_s"] += usage.ru_utime + usage.ru_stime
        if not self.is_encoder:
            self.note("relay_cpu", relay=self.number, seconds=usage.ru_utime + usage.ru_stime)

    async def metrics(self) -> str:
        def fetch() -> str:
            port = ENCODER_ADMIN_PORTS if self.is_encoder else ADMIN_PORT
            request = urllib.request.Request(f"http://127.0.0.1:{port}/metrics",
                                             headers={"Authorization": f"Bearer {self.layout.admin_token}"})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1) as answer:
                return str(answer.read().decode())
        try:
            return await asyncio.to_thread(fetch)
        except OSError:
            return ""

    async def keep_metrics(self) -> None:
        """Each second's, where they have changed."""
        known: set[str] = set()
        with open(self.arguments.records / "metrics.log", "w") as log:
            for second in range(int(self.layout.duration_s)):
                await self.until(second + 0.5)
                lines = {line for line in (await self.metrics()).splitlines() if not line.startswith("#")}
                log.writelines(f"{second} {line}\n" for line in sorted(lines - known))
                known = lines

    async def children(self) -> int:
        return sum(map(int, re.findall(r"^holdfast_relay_children\S* (\d+)", await self.metrics(), re.M)))

    async def is_hub(self) -> bool:
        """Whether it feeds most. Asking the encoder from every host would add to the cost that is measured."""
        self.probe.own_hub = await self.children(), self.number
        await asyncio.sleep(HUB_AGREED_S)
        children, relay = self.probe.fleet_hub
        self.summary["most_children"] = max(self.summary["most_children"], children)
        return relay == self.number

    async def is_target(self, who: dict[str, Any]) -> bool:
        if self.is_encoder != (who.get("role") == "encoder"):
            return False
        if self.is_encoder:
            return bool(re.search(r"^holdfast_encoder_leads\S* 1", await self.metrics(), re.M))
        return self.number in who["relay_ids"] if "relay_ids" in who else await self.is_hub()

    async def strike(self, fault: dict[str, Any], server: subprocess.Popen[bytes]) -> None:
        kind, began = fault["kind"], now_us()
        details: dict[str, Any] = {}
        if stream := fault["who"].get("lecture"):
            details["lecture"] = read_lectures(self.arguments.plan)[stream]["id"]
        with ExitStack() as lasting:
            if kind == "kill":
                self.kill(server)
            elif kind == "pause":
                lasting.enter_context(paused(server))
            elif kind == "slow":
                lasting.enter_context(starved(fault["share"]))
                details["share"] = fault["share"]
            else:
                lasting.enter_context(cut_off())
                details["peer_servers"] = [EVERY_ENCODER, *(each for each in self.layout.relays if each != self.number)]
            await asyncio.sleep(fault["for_s"] or 0)
        if kind == "kill" and fault["for_s"] is not None:
            self.start_server()
        self.note("fault", kind=kind, target="encoder" if self.is_encoder else "relay", id=self.number, from_us=began,
                  until_us=None if fault["for_s"] is None else now_us(), **details)

    async def produce(self, fault: dict[str, Any]) -> None:
        await self.until(fault["at_s"] - 2)
        if await self.is_target(fault["who"]):
            await self.until(fault["at_s"])
            if self.server:
                await self.strike(fault, self.server)

    async def start(self) -> None:
        give_up = time.monotonic() + HOSTS_PATIENCE_S
        while not self.probe.start_at:
            if time.monotonic() > give_up:
                raise SystemExit(f"{self.layout.hosts[0]} has not heard every host, or cannot be heard")
            await asyncio.sleep(0.1)
        if self.arguments.set_clock and self.index > 0:
            await asyncio.sleep(CLOCK_HEARD_S)
            offset = self.probe.offset(0, time.time())
            if offset is None:
                raise SystemExit(f"{self.layout.hosts[0]} has not answered the probe")
            time.clock_settime(time.CLOCK_REALTIME, time.time() - offset)
            self.probe.forget()
        await self.until(-ENCODERS_S if self.is_encoder else -RELAYS_S)
        self.start_server()
        if self.is_encoder:
            self.other_encoders = [self.start_encoder(stream, lecture)
                                   for lecture, stream in enumerate(self.layout.streams) if lecture > 0]
        await self.until(-SWARM_S)
        self.summary["scattered"] = await self.find_targets()
        if not self.is_encoder:
            self.start_swarm(self.summary["scattered"])

    async def run(self) -> None:
        probing = asyncio.create_task(self.probe.run())
        await self.start()
        await asyncio.gather(self.keep_metrics(), *map(self.produce, self.layout.faults))
        await self.until(self.layout.duration_s + 2)
        for server in filter(None, [self.server, *self.other_encoders]):
            self.kill(server)
        if self.swarm and (status := await asyncio.to_thread(self.swarm.wait, 60)) != 0:
            self.summary["troubles"].append(f"the swarm ended with {status}")
        if not probing.cancel():
            self.summary["troubles"].append(f"the probe failed: {probing.exception()!r}")
        self.probe.transport.close()  # the next run may start before the judge has come
        start = self.probe.start_at
        self.summary |= self.probe.sum_up(start, start + int(self.layout.duration_s))
        (self.arguments.records / "host.json").write_text(json.dumps(self.summary))


def hand_over(records: Path, judge: str) -> None:
    """Sends the records to the judge when it connects, and removes them once it says that it has them."""
    packed = subprocess.check_output(["tar", "-c", "-I", "xz -1 -T0", "-C", records, "."])
    with socket.create_server(("", RECORDS_PORT)) as server:
        server.settimeout(JUDGE_PATIENCE_S)
        while True:
            connection, (peer, _) = server.accept()
            with connection:
                if peer != socket.gethostbyname(judge):
                    continue
                connection.sendall(packed)
                connection.shutdown(socket.SHUT_WR)
                if connection.recv(1):
                    shutil.rmtree(records)
                    return


def main() -> None:
    arguments = parse_arguments()
    host = Host(arguments)
    arguments.records.mkdir(parents=True)
    asyncio.run(host.run())
    if not arguments.keep:
        hand_over(arguments.records, host.layout.judge)


if __name__ == "__main__":
    main()
