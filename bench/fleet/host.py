#!/usr/bin/env python3
"""Runs one host's part of a load test: its servers, their viewers, their faults and the probe.

Start it on every host with the same --start-at, 40 s or more ahead. Afterwards it hands its records to judge.py.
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
from pathlib import Path
from typing import Any

from layout import (ADMIN_PORTS, ENCODER_ADMIN_PORT, ENCODER_HOSTS, FLEET_PORTS, PROGRAM, RECORDS_PORT,
                    VIEWER_PORTS, Layout)
from probe import Probe

# Seconds before the start. The first relays to attach become hubs, so each host starts one ahead of its others.
CLOCK_SET_S, ENCODERS_S, FIRST_RELAY_S, OTHER_RELAYS_S, SWARM_S = 30, 28, 25, 22, 15
EVERY_ENCODER = 0xFFFFFFFF
HUB_AGREED_S = 1.2
JUDGE_PATIENCE_S = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder that plan.py wrote")
    parser.add_argument("--host", required=True, help="this host's name in the plan")
    parser.add_argument("--start-at", required=True, type=int, help="seconds since 1970")
    parser.add_argument("--records", required=True, type=Path, help="a new folder, best in /dev/shm")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set-clock", action="store_true", help="first step this host's clock to the first host's")
    parser.add_argument("--keep", action="store_true", help="leave the records in place, for you to copy")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def now_us() -> int:
    return time.time_ns() // 1000


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.layout = Layout.load(arguments.plan)
        self.index = self.layout.hosts.index(arguments.host)
        self.is_encoder = self.index < ENCODER_HOSTS
        self.probe = Probe(self.layout.hosts, self.index)
        self.servers: dict[int, subprocess.Popen[bytes]] = {}  # by relay id, or the encoder's index
        self.swarm: subprocess.Popen[bytes] | None = None
        self.summary: dict[str, Any] = {"host": arguments.host, "cpu_s": 0.0, "most_children": 0, "troubles": []}

    async def until(self, at_s: float) -> None:
        await asyncio.sleep(self.arguments.start_at + at_s - time.time())

    def launch(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        with open(self.arguments.records / f"{name}.log", "a") as log:
            return subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", self.arguments.program, *map(str, words), "--records",
                 self.arguments.records], stdout=log, stderr=log,
                env=os.environ | {"HOLDFAST_TICKET": self.layout.ticket} if name == "swarm" else None)

    def start_server(self, number: int) -> None:
        plan = self.arguments.plan
        if self.is_encoder:
            self.servers[number] = self.launch(
                f"encoder-{number + 1}", "encoder", "--config", plan / "holdfast.toml", "--id", number + 1,
                "--scenario", plan / "scenario.json", "--seed", self.arguments.seed,
                "--screen-started-us", (self.arguments.start_at - CLOCK_SET_S) * 1_000_000)
        else:
            self.servers[number] = self.launch(
                f"relay-{number}", "relay", "--config", plan / "holdfast.toml", "--id", number,
                "--certificate", plan / "chain.pem", "--private-key", plan / "key.pem")

    def start_swarm(self) -> None:
        layout = self.layout
        self.swarm = self.launch(
            "swarm", "swarm", self.arguments.plan / "scenario.json", "--seed", self.arguments.seed, "--by-home",
            "--share", f"{self.index - ENCODER_HOSTS + 1}/{layout.relay_hosts}", "--start-at", self.arguments.start_at,
            "--ca-file", self.arguments.plan / "chain.pem", "--relay",
            ",".join(f"https://{layout.host_of(relay)}:{VIEWER_PORTS + relay}" for relay in layout.relays))

    def note(self, name: str, **fields: Any) -> None:
        with open(self.arguments.records / "host.hfnotes", "a") as notes:
            print(json.dumps({"note": name, "version": 2, **fields}), file=notes)

    def kill(self, number: int) -> None:
        server = self.servers.pop(number)
        os.kill(server.pid, signal.SIGKILL)
        _, status, usage = os.wait4(server.pid, 0)
        server.returncode = os.waitstatus_to_exitcode(status)
        if server.returncode != -signal.SIGKILL:
            self.summary["troubles"].append(f"server {number} had ended by itself, with {server.returncode}")
        self.summary["cpu_s"] += usage.ru_utime + usage.ru_stime
        if not self.is_encoder:
            self.note("relay_cpu", relay=number, seconds=usage.ru_utime + usage.ru_stime)

    async def metrics(self, port: int) -> str:
        def fetch() -> str:
            request = urllib.request.Request(f"http://127.0.0.1:{port}/metrics",
                                             headers={"Authorization": f"Bearer {self.layout.admin_token}"})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1) as answer:
                return str(answer.read().decode())
        try:
            return await asyncio.to_thread(fetch)
        except OSError:
            return ""

    async def children_of(self, relay: int) -> int:
        text = await self.metrics(ADMIN_PORTS + relay)
        return sum(map(int, re.findall(r"^holdfast_relay_children\S* (\d+)", text, re.M)))

    async def find_hub(self) -> list[int]:
        """The relay that feeds most. Asking the encoder from every host would add to the cost that is measured."""
        self.probe.own_hub = max([(await self.children_of(relay), relay) for relay in list(self.servers)])
        await asyncio.sleep(HUB_AGREED_S)
        children, relay = self.probe.fleet_hub
        self.summary["most_children"] = max(self.summary["most_children"], children)
        return [relay]

    async def find_targets(self, who: str | list[int]) -> list[int]:
        if self.is_encoder != (who == "encoder"):
            return []
        if who == "encoder":
            text = await self.metrics(ENCODER_ADMIN_PORT)
            return [self.index] if re.search(r"^holdfast_encoder_leads\S* 1", text, re.M) else []
        return who if isinstance(who, list) else await self.find_hub()

    def cut_off(self, relay: int, is_cut: bool) -> None:
        port, table = FLEET_PORTS + relay, f"table inet holdfast_{relay}"
        rules = (f"{table} {{\n chain in {{ type filter hook input priority 0; udp dport {port} drop; }}\n"
                 f" chain out {{ type filter hook output priority 0; udp sport {port} drop; }}\n}}\n")
        subprocess.run(["nft", "-f", "-"], input=rules if is_cut else f"delete {table}\n", text=True, check=True)

    async def strike(self, fault: dict[str, Any], number: int) -> None:
        kind, began = fault["kind"], now_us()
        if kind == "kill":
            os.kill(self.servers[number].pid, signal.SIGKILL)
            await asyncio.sleep(0)  # so that the other targets die with it
            self.kill(number)
        elif kind == "pause":
            os.kill(self.servers[number].pid, signal.SIGSTOP)
        else:
            self.cut_off(number, True)
        try:
            await asyncio.sleep(fault["for_s"] or 0)
        finally:
            if kind == "partition":
                self.cut_off(number, False)
        if kind == "kill" and fault["for_s"] is not None:
            self.start_server(number)
        elif kind == "pause":
            os.kill(self.servers[number].pid, signal.SIGCONT)
        peers = [EVERY_ENCODER, *(relay for relay in self.layout.relays if relay != number)]
        self.note("fault", kind=kind, target="encoder" if self.is_encoder else "relay", id=number, from_us=began,
                  until_us=None if fault["for_s"] is None else now_us(),
                  peer_servers=peers if kind == "partition" else [])

    async def produce(self, fault: dict[str, Any]) -> None:
        await self.until(fault["at_s"] - 2)
        targets = await self.find_targets(fault["who"])
        await self.until(fault["at_s"])
        await asyncio.gather(*(self.strike(fault, number) for number in targets if number in self.servers))

    async def start(self) -> None:
        await self.until(-CLOCK_SET_S)
        if self.arguments.set_clock and self.index > 0:
            offset = self.probe.offset(0, time.time())
            if offset is None:
                raise SystemExit(f"{self.layout.hosts[0]} has not answered the probe")
            time.clock_settime(time.CLOCK_REALTIME, time.time() - offset)
            self.probe.forget()
        if self.is_encoder:
            await self.until(-ENCODERS_S)
            self.start_server(self.index)
            return
        for turn, relay in enumerate(self.layout.relays_on(self.index)):
            await self.until(-OTHER_RELAYS_S + 2 * turn / self.layout.relays_per_host if turn else -FIRST_RELAY_S)
            self.start_server(relay)
        await self.until(-SWARM_S)
        self.start_swarm()

    async def run(self) -> None:
        probing = asyncio.create_task(self.probe.run())
        await self.start()
        await asyncio.gather(*map(self.produce, self.layout.faults))
        await self.until(self.layout.duration_s + 2)
        for number in list(self.servers):
            self.kill(number)
        if self.swarm and (status := await asyncio.to_thread(self.swarm.wait, 60)) != 0:
            self.summary["troubles"].append(f"the swarm ended with {status}")
        probing.cancel()
        start = self.arguments.start_at
        self.summary |= self.probe.sum_up(start, start + int(self.layout.duration_s))
        (self.arguments.records / "host.json").write_text(json.dumps(self.summary))


def hand_over(records: Path, judge: str) -> None:
    """Sends the records to the first host when it connects, and removes them once it says that it has them."""
    with socket.create_server(("", RECORDS_PORT)) as server:
        server.settimeout(JUDGE_PATIENCE_S)
        while True:
            connection, (peer, _) = server.accept()
            with connection:
                if peer != socket.gethostbyname(judge):
                    continue
                packed = subprocess.run(["tar", "-c", "-I", "gzip -1", "-C", records, "."], stdout=connection.fileno())
                if packed.returncode != 0:
                    continue
                connection.shutdown(socket.SHUT_WR)
                if connection.recv(1):
                    shutil.rmtree(records)
                    return


def main() -> None:
    arguments = parse_arguments()
    if arguments.start_at - time.time() < CLOCK_SET_S + 2:
        raise SystemExit(f"--start-at: it must be over {CLOCK_SET_S + 2} s ahead")
    host = Host(arguments)
    arguments.records.mkdir(parents=True)
    asyncio.run(host.run())
    if not arguments.keep:
        hand_over(arguments.records, host.layout.hosts[0])


if __name__ == "__main__":
    main()
