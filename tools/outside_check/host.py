#!/usr/bin/env python3
"""Plays one host's part in a scenario that runs on separate hosts, with real signals and packet filters.

Start it as root on every host with the same arguments but --me. HOLDFAST_FLEET_SECRET and
HOLDFAST_ACCESS_SIGNING_KEYS must be set. When the run ends, every host's records are on the collector.
"""
import argparse
import json
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from probe import Probe

SERVERS_LEAD_S = 8
SURVEY_LEAD_S = 1.0
RECORDS_PORT = 7301


def sleep_until(when: float) -> None:
    time.sleep(max(0.0, when - time.time()))


def now_us() -> int:
    return time.time_ns() // 1000


@dataclass
class Server:
    role: str
    index: int
    host: str
    site: dict[str, Any]
    process: subprocess.Popen[bytes] | None = None

    def __post_init__(self) -> None:
        self.name = f"{self.role}-{self.index}"
        self.fleet_port = (7400 if self.role == "encoder" else 8000) + self.index
        self.viewer_port = 4000 + self.index
        self.admin_port = self.fleet_port + 2000

    def rank(self) -> float:
        """The leader has the higher rank of two encoders, and the hub the highest of the relays."""
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.admin_port}/metrics", timeout=0.3) as reply:
                metrics = dict(line.split(" ", 1) for line in reply.read().decode().splitlines() if " " in line)
        except OSError:
            return -1
        if self.role == "encoder":
            return float(metrics["holdfast_encoder_leads"])
        return 1000 * float(metrics["holdfast_relay_children"]) + float(metrics["holdfast_relay_members"])


def place_servers(scenario: dict[str, Any], encoders: list[str], relays: list[str]) -> list[Server]:
    """Each site gets an equal run of the relay hosts."""
    servers = [Server("encoder", index, host, {}) for index, host in enumerate(encoders)]
    share = len(relays) // len(scenario["sites"])
    for position, site in enumerate(scenario["sites"]):
        first, last = site["relays"]
        servers += [Server("relay", n, relays[position * share + n % share], site) for n in range(first, last + 1)]
    return servers


class Host:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.folder: Path = args.records / args.me
        self.folder.mkdir(parents=True)
        self.scenario = json.loads(args.scenario.read_text())
        self.calm = self.folder / "scenario-without-events.json"
        self.calm.write_text(json.dumps({**self.scenario, "events": []}))
        self.servers = place_servers(self.scenario, args.encoders, args.relays)
        self.own = [server for server in self.servers if server.host == args.me]
        self.others = sorted({*args.encoders, *args.relays, *args.viewers} - {args.me})
        self.probe = Probe(args.collector, self.others)
        self.config = self.folder / "fleet.toml"
        addresses = [f"{server.host}:{server.fleet_port}" for server in self.of_role("encoder")]
        self.config.write_text(f"[fleet]\nencoder = {json.dumps(addresses)}\n" + "".join(
            f'[relays.{relay.index}]\nsite = "{relay.site["name"]}"\n' for relay in self.of_role("relay")))

    def of_role(self, role: str) -> list[Server]:
        return [server for server in self.servers if server.role == role]

    def launch(self, name: str, arguments: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            return subprocess.Popen([self.args.program, *arguments, f"--records={self.folder}"], stdout=log, stderr=log)

    def start(self, server: Server) -> None:
        if server.role == "encoder":
            flags = [f"--id={server.index + 1}", f"--listen=0.0.0.0:{server.fleet_port}", f"--scenario={self.calm}",
                     f"--screen-started-us={(self.args.start_at - SERVERS_LEAD_S) * 10**6}"]
        else:
            flags = [f"--id={server.index}", f"--listen=0.0.0.0:{server.viewer_port}",
                     f"--advertise={socket.gethostbyname(server.host)}:{server.viewer_port}",
                     f"--fleet-listen=0.0.0.0:{server.fleet_port}", f"--max-viewers={server.site['max_viewers']}",
                     f"--egress-mbps={server.site['egress_mbps']}"]
        server.process = self.launch(server.name, [
            server.role, f"--config={self.config}", f"--admin-listen=127.0.0.1:{server.admin_port}", *flags])

    def start_swarm(self) -> subprocess.Popen[bytes]:
        ticket = subprocess.check_output([self.args.program, "ticket", "--bare", f"--config={self.config}"], text=True)
        relays = ",".join(f"{socket.gethostbyname(r.host)}:{r.viewer_port}" for r in self.of_role("relay"))
        share = f"{self.args.viewers.index(self.args.me) + 1}/{len(self.args.viewers)}"
        return self.launch("swarm", ["swarm", str(self.calm), f"--ticket={ticket.strip()}", f"--relay={relays}",
                                     "--share", share, f"--start-at={self.args.start_at}", f"--seed={self.args.seed}",
                                     f"--threads={self.args.swarm_threads}"])

    def choose(self, who: dict[str, Any], label: str, at: float) -> Server:
        """Returns at the event's time. Every host hears the same ranks, and so picks the same server."""
        if "relay_ids" in who:
            (relay,) = who["relay_ids"]
            sleep_until(at)
            return next(server for server in self.of_role("relay") if server.index == relay)
        role = {"hub": "relay", "encoder": "encoder", "standby": "encoder"}[who["role"]]
        sleep_until(at - SURVEY_LEAD_S)
        self.probe.announce(label, {server.name: server.rank() for server in self.own if server.role == role})
        sleep_until(at)
        ranks = self.probe.announced[label]
        ordered = sorted(self.of_role(role), key=lambda server: ranks.get(server.name, -1))
        return ordered[0] if who["role"] == "standby" else ordered[-1]

    def cut(self, event: dict[str, Any], target: Server) -> tuple[list[str], dict[str, Any]]:
        """The filter's rules, and the note's other side. Packets drop where they arrive, so no sender is told."""
        peer = event.get("peer", {}).get("role", "other_servers")
        port = target.viewer_port if peer == "its_viewers" else target.fleet_port
        peers = [s for s in self.servers if s is not target and (
            peer == "other_servers" or (peer in ("standby", "encoder") and s.role == "encoder"))]
        direction = event.get("direction", "both")
        rules = []
        for side in {"in": "d", "out": "s", "both": "ds"}[direction]:
            far_side = "s" if side == "d" else "d"
            far = f"th {far_side}port {{ {', '.join(str(s.fleet_port) for s in peers)} }}" if peers else ""
            share = f"numgen random mod 100 < {event['loss_pct']}" if event["kind"] == "degrade" else ""
            rules.append(f"meta l4proto {{ tcp, udp }} th {side}port {port} {far} {share} drop;")
        return rules, {"direction": direction, "peer_all_viewers": peer == "its_viewers",
                       "peer_servers": [s.index for s in peers if s.role == "relay"],
                       "peer_encoders": [s.index for s in peers if s.role == "encoder"]}

    def inflict(self, event: dict[str, Any], label: str, at: float) -> None:
        target = self.choose(event["who"], label, at)
        kind, lasts = event["kind"], event["for_s"]
        other_side: dict[str, Any] = {}
        began = now_us()
        if kind in ("partition", "degrade"):
            rules, other_side = self.cut(event, target)
            table = f"table ip {label} {{ chain cut {{ type filter hook input priority 0; {' '.join(rules)} }}; }}\n"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
            sleep_until(at + lasts)
            subprocess.run(["nft", "delete", "table", "ip", label], check=True)
        elif target.process:
            target.process.send_signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[kind])
            if lasts is not None:
                sleep_until(at + lasts)
                if kind == "kill":
                    self.start(target)
                else:
                    target.process.send_signal(signal.SIGCONT)
        if target in self.own:
            note = {"note": "fault", "version": 2, "kind": kind, "target": target.role, "id": target.index,
                    "from_us": began, "until_us": None if lasts is None else now_us(), **other_side}
            (self.folder / f"{label}.hfnotes").write_text(json.dumps(note) + "\n")

    def play(self) -> None:
        start = self.args.start_at
        if self.args.step_clock:
            self.probe.step_clock()
        sleep_until(start - SERVERS_LEAD_S)
        for server in self.own:
            self.start(server)
        self.probe.watch(start, start + self.scenario["duration_s"])
        sleep_until(start - SERVERS_LEAD_S / 2)
        swarm = self.start_swarm() if self.args.me in self.args.viewers else None
        with ThreadPoolExecutor(256) as pool:
            faults: list[Future[None]] = []
            for event in self.scenario["events"]:
                at, repeat = event["at_s"], event.get("repeat", {"every_s": 1, "until_s": event["at_s"]})
                while at <= repeat["until_s"]:
                    faults.append(pool.submit(self.inflict, event, f"holdfast_fault_{len(faults)}", start + at))
                    at += repeat["every_s"]
        sleep_until(start + self.scenario["duration_s"] + 1)
        if swarm:
            swarm.wait()
        for server in self.own:
            if server.process:
                if server.process.poll() not in (None, -signal.SIGKILL):
                    print(f"{server.name} ended by itself, with {server.process.returncode}")
                server.process.kill()
                server.process.wait()
        (self.folder / "probe.json").write_text(json.dumps(self.probe.findings))
        with socket.create_connection((self.args.collector, RECORDS_PORT)) as link:
            subprocess.run(["tar", "cz", "-C", self.args.records, self.args.me], stdout=link.fileno(), check=True)
        for fault in faults:
            fault.result()

    def collect(self) -> None:
        def unpack(link: socket.socket) -> None:
            with link:
                subprocess.run(["tar", "xz", "-C", self.args.records], stdin=link.fileno(), check=True)

        with socket.create_server((self.args.me, RECORDS_PORT), backlog=len(self.others)) as door:
            door.settimeout(self.args.start_at + self.scenario["duration_s"] + 30 - time.time())
            for _ in self.others:
                threading.Thread(target=unpack, args=(door.accept()[0],)).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", default="holdfast")
    parser.add_argument("--me", required=True, help="this host's name")
    parser.add_argument("--collector", required=True, help="an idle host, whose clock is the reference")
    for role in ("encoders", "relays", "viewers"):
        parser.add_argument(f"--{role}", required=True, type=lambda text: text.split(","), help="hosts, with commas")
    parser.add_argument("--start-at", required=True, type=int, help="seconds since 1970, at least 15 s from now")
    parser.add_argument("--records", required=True, type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--swarm-threads", type=int, default=2)
    parser.add_argument("--step-clock", action="store_true", help="first set this host's clock to the collector's")
    args = parser.parse_args()
    host = Host(args)
    if args.me == args.collector:
        host.collect()
    else:
        host.play()


if __name__ == "__main__":
    main()
