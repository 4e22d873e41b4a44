#!/usr/bin/env python3
"""Runs one host's part of a load test: its servers or viewers, their faults and the probe.

Start it on every host. The run begins 25 s after the last has started. Afterwards it hands its records to judge.py.
"""

import argparse
import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from layout import (ADMIN_PORT, ENCODER_ADMIN_PORTS, ENCODER_PORTS, ENCODERS_S, FLEET_PORT, PROGRAM, RECORDS_PORT,
                    RELAYS_S, SWARM_S, VIEWER_PORT, Layout, Lecture)
from probe import Probe
from servers import Process, Server, on_cores, starved

CLOCK_HEARD_S = 2
EVERY_ENCODER = 0xFFFFFFFF
TARGET_FOUND_S = 2  # before its fault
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
                        help="of this host's cores, if it runs viewers too; they have the rest, or with 1 share all")
    parser.add_argument("--scatter-pct", type=int, default=100,
                        help="of the viewers of a relay that may be broken, so many run on its region's other hosts")
    parser.add_argument("--swarm-threads", type=int, help="on a host of --viewers; by default one for each core")
    parser.add_argument("--viewer-time", choices=("real", "modelled"), help="as for `holdfast swarm`")
    parser.add_argument("--keep", action="store_true", help="leave the records in place, for you to copy")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def now_us() -> int:
    return time.time_ns() // 1000


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.layout = layout = Layout.load(arguments.plan)
        self.role = layout.role_of(arguments.host)
        self.probe = Probe(layout.hosts, layout.hosts.index(arguments.host))
        self.swarm_hosts = layout.viewer_hosts or list(layout.relays.values())
        self.server_cores = self.swarm_cores = cores = sorted(os.sched_getaffinity(0))
        if self.role == "relay" and not layout.viewer_hosts:
            self.server_cores = cores[:max(round(len(cores) * arguments.relay_share), 1)]
            self.swarm_cores = cores[len(self.server_cores):] or cores
        self.servers = [self.relay(number) for number, host in layout.relays.items() if host == arguments.host]
        self.servers += [self.encoder(index, lecture) for index, lecture in enumerate(layout.lectures)
                         if arguments.host in lecture.hosts]
        self.swarm: Process | None = None
        self.summary: dict[str, Any] = {"host": arguments.host, "role": self.role, "cpu_s": 0.0, "most_children": 0,
                                        "troubles": []}

    async def until(self, at_s: float) -> None:
        await asyncio.sleep(self.probe.start_at + at_s - time.time())

    def launch(self, name: str, cores: list[int], *words: object) -> Process:
        with open(self.arguments.records / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [*on_cores(cores), self.arguments.program, *map(str, words), "--records", self.arguments.records],
                stdout=log, stderr=log,
                env=None if self.role == "encoder" else os.environ | self.layout.environment)
        self.probe.processes[name] = process.pid
        return process

    def encoder(self, index: int, lecture: Lecture) -> Server:
        plan, name, slot = self.arguments.plan, f"encoder-{index}", lecture.hosts.index(self.arguments.host)
        state = self.arguments.records / name

        def launch() -> Process:
            return self.launch(
                name, self.server_cores, "encoder", "--config", plan / f"lecture-{index}.toml", "--state-dir", state,
                "--id", slot + 1, "--scenario", plan / "scenario.json", "--seed", self.arguments.seed + index,
                "--screen-started-us", round((self.probe.start_at - lecture.screen_lead_s) * 1e6), *lecture.flags)

        return Server(slot, lecture, state, ENCODER_PORTS + index, ENCODER_ADMIN_PORTS + index,
                      self.layout.admin_token, launch)

    def relay(self, number: int) -> Server:
        plan, host, state = self.arguments.plan, self.arguments.host, self.arguments.records / "server"

        def launch() -> Process:
            if self.layout.lectures[0].id:
                shutil.copy(plan / "bulletin", state / f"relay-{number}.bulletin")
            return self.launch(
                "server", self.server_cores, "relay", "--config", plan / "holdfast.toml", "--state-dir", state,
                "--id", number, "--certificate", plan / f"{host}.pem", "--private-key", plan / f"{host}.key")

        return Server(number, None, state, FLEET_PORT, ADMIN_PORT, self.layout.admin_token, launch)

    async def find_scattered(self) -> list[int]:
        """The relays that a fault names, and the hubs."""
        is_one = self.role == "relay" and (
            any(self.servers[0].number in fault["relay_ids"] for fault in self.layout.faults)
            or await self.servers[0].total("holdfast_relay_children") >= HUB_CHILDREN)
        hosts = [self.layout.hosts[each] for each in await asyncio.wait_for(self.probe.poll(is_one), HOSTS_PATIENCE_S)]
        return [relay for relay, host in self.layout.relays.items() if host in hosts]

    async def start_swarm(self) -> None:
        # A host that has nothing else to do loses less to its hypervisor with its viewers on every core.
        plan, flags = self.arguments.plan, [f"--threads={self.arguments.swarm_threads or len(self.swarm_cores)}"]
        if not self.layout.viewer_hosts:
            self.summary["scattered"] = await self.find_scattered()
            flags = ["--by-home", "--at-home", f"--scatter-pct={self.arguments.scatter_pct}",
                     *(f"--scatter={relay}" for relay in self.summary["scattered"])]
        if self.arguments.viewer_time:
            flags.append(f"--viewer-time={self.arguments.viewer_time}")
        if self.arguments.host in self.swarm_hosts:
            self.swarm = self.launch(
                "swarm", self.swarm_cores, "swarm", plan / "scenario.json", "--seed", self.arguments.seed, *flags,
                "--share", f"{self.swarm_hosts.index(self.arguments.host) + 1}/{len(self.swarm_hosts)}",
                "--start-at", self.probe.start_at, "--ca-file", plan / "authority.pem",
                "--relay", ",".join(f"https://{host}:{VIEWER_PORT}" for host in self.layout.relays.values()))

    def note(self, name: str, **fields: Any) -> None:
        with open(self.arguments.records / "host.hfnotes", "a") as notes:
            print(json.dumps({"note": name, "version": 3, **fields}), file=notes)

    def kill(self, server: Server) -> None:
        cpu_s, ending = server.kill()
        if ending != -signal.SIGKILL:
            self.summary["troubles"].append(f"its server had ended by itself, with {ending}")
        self.summary["cpu_s"] += cpu_s
        if self.role == "relay":
            self.note("relay_cpu", relay=server.number, seconds=cpu_s)

    async def keep_metrics(self) -> None:
        """Each second's of its first server, where they have changed."""
        known: set[str] = set()
        with open(self.arguments.records / "metrics.log", "w") as log:
            for second in range(int(self.layout.duration_s) if self.servers else 0):
                await self.until(second + 0.5)
                lines = {line for line in (await self.servers[0].metrics()).splitlines() if not line.startswith("#")}
                log.writelines(f"{second} {line}\n" for line in sorted(lines - known))
                known = lines

    async def is_hub(self, relay: Server) -> bool:
        """Whether it feeds most. Asking the encoder from every host would add to the cost that is measured."""
        self.probe.own_hub = await relay.total("holdfast_relay_children"), relay.number
        await asyncio.sleep(HUB_AGREED_S)
        children, hub = self.probe.fleet_hub
        self.summary["most_children"] = max(self.summary["most_children"], children)
        return hub == relay.number

    async def is_target(self, server: Server, fault: dict[str, Any]) -> bool:
        if not server.lecture:
            return server.number in fault["relay_ids"] or (fault["role"] == "hub" and await self.is_hub(server))
        if fault["role"] not in ("encoder", "standby") or fault["lecture"] not in (None, server.lecture.stream):
            return False
        leads = len(server.lecture.hosts) == 1 or await server.total("holdfast_encoder_leads") > 0
        return leads if fault["role"] == "encoder" else not leads

    def cut_off(self, server: Server, fault: dict[str, Any], name: str, lasting: ExitStack) -> dict[str, Any]:
        relays = [relay for relay in fault["from_relays"] if self.layout.relays[relay] != self.arguments.host]
        encoders = self.layout.encoder_hosts if fault["from_encoders"] else []
        lasting.enter_context(server.cut_off([*map(self.layout.relays.__getitem__, relays), *encoders],
                                             fault["direction"], name))
        return {"direction": fault["direction"], "peer_servers": relays + [EVERY_ENCODER] * bool(encoders)}

    async def strike(self, server: Server, fault: dict[str, Any], name: str) -> None:
        kind, began, for_s = fault["kind"], now_us(), fault["for_s"]
        details: dict[str, Any] = {"lecture": server.lecture.id} if server.lecture and server.lecture.id else {}
        with ExitStack() as lasting:
            if kind == "kill":
                self.kill(server)
            elif kind == "pause":
                lasting.enter_context(server.paused())
            elif kind == "slow":
                lasting.enter_context(starved(fault["share"]))
                details["share"] = fault["share"]
            else:
                details |= self.cut_off(server, fault, name, lasting)
            await (self.until(self.layout.duration_s + 1) if for_s is None else asyncio.sleep(for_s))
        if kind == "kill" and for_s is not None:
            if fault["state"] != "kept":
                server.swap_disk(self.arguments.records / name)
            server.start()
        self.note("fault", kind=kind, target=self.role, id=server.number, from_us=began,
                  until_us=None if for_s is None else now_us(), **details)

    async def produce(self, server: Server, fault: dict[str, Any], name: str) -> None:
        async def keep_stale_disk() -> None:
            if fault["state"] == "stale":
                await self.until(fault["at_s"] - fault["stale_s"])
                shutil.copytree(server.state, self.arguments.records / name)

        stale = asyncio.create_task(keep_stale_disk())
        await self.until(fault["at_s"] - TARGET_FOUND_S)
        if await self.is_target(server, fault):
            await asyncio.gather(stale, self.until(fault["at_s"]))
            if server.process:
                await self.strike(server, fault, name)

    async def start(self) -> None:
        give_up = time.monotonic() + HOSTS_PATIENCE_S
        while not self.probe.start_at:
            if time.monotonic() > give_up:
                raise SystemExit(f"{self.layout.hosts[0]} has not heard every host, or cannot be heard")
            await asyncio.sleep(0.1)
        if self.arguments.set_clock and self.probe.own > 0:
            await asyncio.sleep(CLOCK_HEARD_S)
            offset = self.probe.offset(0, time.time())
            if offset is None:
                raise SystemExit(f"{self.layout.hosts[0]} has not answered the probe")
            time.clock_settime(time.CLOCK_REALTIME, time.time() - offset)
            self.probe.forget()
        await self.until(-ENCODERS_S if self.role == "encoder" else -RELAYS_S)
        for server in self.servers:
            server.start()
        await self.until(-SWARM_S)
        await self.start_swarm()

    async def run(self) -> None:
        probing = asyncio.create_task(self.probe.run())
        await self.start()
        await asyncio.gather(self.keep_metrics(), *(
            self.produce(server, fault, f"fault_{index}_{server.fleet_port}")
            for server in self.servers for index, fault in enumerate(self.layout.faults)))
        await self.until(self.layout.duration_s + 2)
        for server in self.servers:
            if server.process:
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
