"""Plays one host's part of a scenario on separate hosts: its servers or its swarm, and the faults that hit it.

A partition drops packets whatever its `effect`, `after_key_ms` is not waited for, and no `clock` event is made.
The notes say what was done.
"""

import argparse
import asyncio
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from placement import Json, Server, config, derived, place

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "bench/fleet"))
from probe import Probe  # noqa: E402

CLOCK_S, ENCODERS_S, RELAYS_S, SWARM_S = -14, -12, -10, -6
DRAIN_STEP_S = 2
DRAINS_AT_S = {"rolling-drain": 15}  # A scenario file has no event for a drain.


class Host:
    def __init__(self, arguments: argparse.Namespace, scenario: Json, start_at: int) -> None:
        self.arguments, self.scenario, self.start_at = arguments, scenario, start_at
        self.records: Path = arguments.records / scenario["name"] / arguments.me
        self.records.mkdir(parents=True)
        self.secret = os.environ["OUTSIDE_CHECK_SECRET"]
        self.servers = place(self.scenario, arguments.encoders, arguments.relays)
        self.mine = [each for each in self.servers if each.host == arguments.me]
        self.running: dict[Server, subprocess.Popen[bytes]] = {}
        self.scenario_file, self.config_file = self.records / "scenario.json", self.records / "holdfast.toml"
        # A swarm refuses a fault on the hub, which it cannot see and need not know of.
        events = [each for each in scenario["events"] if each["who"] != {"role": "hub"}]
        self.scenario_file.write_text(json.dumps(scenario | {"events": events}))
        self.config_file.write_text(config(self.scenario, self.servers, self.secret))
        self.admin_tls = ssl.create_default_context(cadata=subprocess.check_output(
            [arguments.program, "admin-certificate", "--config", self.config_file], text=True))
        self.admin_tls.check_hostname = False

    async def until(self, at_s: float) -> None:
        await asyncio.sleep(self.start_at + at_s - time.time())

    def launch(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        with open(self.records / f"{name}.log", "a") as log:
            return subprocess.Popen(["setpriv", "--pdeathsig=KILL", self.arguments.program, *map(str, words),
                                     "--records", self.records], stdout=log, stderr=log)

    def start(self, server: Server) -> None:
        screen_started = (self.start_at + CLOCK_S) * 1_000_000
        words = ["--id", server.number] if server.role == "relay" else [
            "--id", server.number + 1, "--scenario", self.scenario_file, "--screen-started-us", screen_started]
        self.running[server] = self.launch(f"{server.role}-{server.number}", server.role, "--config",
                                           self.config_file, *words)

    async def watch(self) -> None:
        hosts = self.arguments.viewers
        if self.arguments.me in hosts:
            await self.until(SWARM_S)
            os.environ["HOLDFAST_TICKET"] = subprocess.check_output(
                [self.arguments.program, "ticket", "--bare", "--config", self.config_file], text=True).strip()
            swarm = self.launch(
                "swarm", "swarm", self.scenario_file, "--viewer-events-only", "--start-at", self.start_at,
                "--share", f"{hosts.index(self.arguments.me) + 1}/{len(hosts)}",
                "--relay", ",".join(each.viewer_address for each in self.servers if each.role == "relay"))
            await asyncio.to_thread(swarm.wait)

    def metric(self, server: Server, name: str) -> float:
        request = urllib.request.Request(f"https://{server.host}:{server.admin_port}/metrics",
                                         headers={"Authorization": f"Bearer {derived(self.secret, 'admin')}"})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=self.admin_tls))
        try:
            with opener.open(request, timeout=0.5) as answer:
                return sum(map(float, re.findall(rf"^{name}\S* (\S+)", answer.read().decode(), re.M)))
        except OSError:
            return 0

    async def ranked(self, role: str, name: str) -> list[Server]:
        servers = [each for each in self.servers if each.role == role]
        values: list[float] = await asyncio.gather(*(asyncio.to_thread(self.metric, each, name) for each in servers))
        return sorted(servers, key=lambda each: -values[servers.index(each)])

    async def find(self, who: Json, targets: list[Server]) -> list[Server]:
        role = who.get("role")
        if role in ("encoder", "standby"):
            return [(await self.ranked("encoder", "holdfast_encoder_leads"))[role == "standby"]]
        if role == "hub":
            return (await self.ranked("relay", "holdfast_relay_children"))[:1]
        if role == "other_servers":
            return [each for each in self.servers if each not in targets]
        return [each for each in self.servers
                if each.role == "relay" and (each.site == who.get("site") or each.number in who.get("relay_ids", ()))]

    async def cut(self, table: str, event: Json, targets: list[Server], peers: list[Server]) -> None:
        """Drops packets where they arrive, since a rule at the sender would tell it."""
        ours, theirs = (", ".join(str(each.fleet_port) for each in side) for side in (targets, peers))
        ways = {"out": [(ours, theirs)], "in": [(theirs, ours)], "both": [(ours, theirs), (theirs, ours)]}
        rules = "".join(f"udp sport {{ {source} }} udp dport {{ {sink} }} drop; "
                        for source, sink in ways[event["direction"]])
        chain = f"chain in {{ type filter hook input priority 0; {rules}}}"
        await asyncio.to_thread(subprocess.check_call, ["nft", f"table inet {table} {{ {chain}; }}"])
        await self.until(event["at_s"] + event["for_s"])
        await asyncio.to_thread(subprocess.check_call, ["nft", f"delete table inet {table}"])

    async def strike(self, event: Json, server: Server) -> None:
        self.running[server].send_signal(signal.SIGKILL if event["kind"] == "kill" else signal.SIGSTOP)
        if event["for_s"] is not None:
            await self.until(event["at_s"] + event["for_s"])
            if event["kind"] == "kill":
                self.running[server].wait()
                self.start(server)
            else:
                self.running[server].send_signal(signal.SIGCONT)

    async def produce(self, index: int, event: Json) -> None:
        is_swarms = "cohort" in event["who"] or event.get("peer") == {"role": "its_viewers"}
        if is_swarms or event["kind"] == "clock" or not self.mine:
            return
        await self.until(event["at_s"] - 1.5)
        targets = await self.find(event["who"], [])
        peers = await self.find(event["peer"], targets) if "peer" in event else []
        await self.until(event["at_s"])
        began, mine = time.time_ns() // 1000, [each for each in targets if each in self.mine]
        if event["kind"] == "partition":
            await self.cut(f"outside_check_{index}", event, targets, peers)
        elif event["kind"] in ("kill", "pause"):
            await asyncio.gather(*(self.strike(event, each) for each in mine))
        else:
            raise ValueError(f"events[{index}].kind: {event['kind']} is not supported")
        with open(self.records / "host.hfnotes", "a") as notes:
            for server in mine:
                print(json.dumps({
                    "note": "fault", "version": 2, "kind": event["kind"], "target": server.role, "id": server.number,
                    "from_us": began, "until_us": None if event["for_s"] is None else time.time_ns() // 1000,
                    "direction": event.get("direction", "both"),
                    "peer_servers": [each.number for each in peers if each.role == "relay"],
                    "peer_encoders": [each.number for each in peers if each.role == "encoder"]}), file=notes)

    async def serve(self, server: Server) -> None:
        await self.until(RELAYS_S + server.number / 50 if server.role == "relay" else ENCODERS_S + server.number)
        self.start(server)
        if server.role == "relay" and self.scenario["name"] in DRAINS_AT_S:
            await self.until(DRAINS_AT_S[self.scenario["name"]] + DRAIN_STEP_S * server.number)
            self.running[server].terminate()
            await asyncio.to_thread(self.running[server].wait)
            self.start(server)

    async def run(self) -> None:
        hosts = list(dict.fromkeys(self.arguments.encoders + self.arguments.relays + self.arguments.viewers))
        probe = Probe(hosts, hosts.index(self.arguments.me))
        probing = asyncio.create_task(probe.run())
        await self.until(CLOCK_S)
        if self.arguments.set_clock and self.arguments.me != hosts[0]:
            time.clock_settime(time.CLOCK_REALTIME, time.time() - (probe.offset(0, time.time()) or 0))
        await asyncio.gather(self.watch(), *map(self.serve, self.mine), self.until(self.scenario["duration_s"] + 1),
                             *(self.produce(*each) for each in enumerate(self.scenario["events"])))
        probing.cancel()
        probe.transport.close()
        for process in self.running.values():
            process.kill()
            process.wait()
        self.config_file.unlink()
        readings = probe.sum_up(self.start_at, self.start_at + self.scenario["duration_s"])
        (self.records / "probe.json").write_text(json.dumps(readings))
