#!/usr/bin/env python3
"""Plays scenarios one after another on separate hosts, and then judges each on one of the relays' hosts.

Start it as root on every host, with the same arguments but --me, and the same OUTSIDE_CHECK_SECRET in the environment.
The records cross the network unencrypted, so use a private one. A host exits 1 if a run that it judged broke a promise.
"""

import argparse
import asyncio
import json
import math
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from host import ROOT, Host
from placement import Json, enlarged

HERE = Path(__file__).resolve().parent
BETWEEN_RUNS_S = 22
RECORDS_PORT = 7431
PATIENCE_S = 60
CLOCK_MARGIN_MS = 2  # An echo's two ways may differ.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", metavar="NAME", help="of a file in scenarios/")
    parser.add_argument("--me", required=True)
    for role in ("encoders", "relays", "viewers"):
        parser.add_argument(f"--{role}", required=True, type=lambda text: text.split(","), metavar="HOST,...")
    parser.add_argument("--start-at", required=True, type=int, help="seconds since 1970, at least 18 ahead")
    parser.add_argument("--records", required=True, type=Path)
    parser.add_argument("--results", required=True, type=Path)
    parser.add_argument("--viewers-times", type=int, default=1)
    parser.add_argument("--set-clock", action="store_true", help="first step this host's clock to the first encoder's")
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    return parser.parse_args()


def load(name: str, arguments: argparse.Namespace) -> Json:
    """With a relay for each of the relays' hosts, as far as whole multiples allow."""
    scenario = json.loads((HERE / f"scenarios/{name}.json").read_text())
    relays = scenario["sites"][-1]["relays"][1] + 1
    return enlarged(scenario, max(1, len(arguments.relays) // relays), arguments.viewers_times)


def send(folder: Path, me: str, judge: str) -> None:
    with socket.create_connection((judge, RECORDS_PORT)) as connection:
        subprocess.run(["tar", "-cz", "-C", folder, me], stdout=connection.fileno(), check=True)


def receive(listener: socket.socket, folder: Path, hosts: int) -> None:
    listener.settimeout(PATIENCE_S)
    for _ in range(hosts):
        with listener.accept()[0] as connection:
            subprocess.run(["tar", "-xz", "-C", folder], stdin=connection.fileno(), check=True)


def describe_rig(probes: dict[str, Json]) -> str:
    """The seconds in which the hosts or their network did not keep up."""
    seconds = [(at, host, each) for host, probe in probes.items() for at, each in enumerate(probe["seconds"])]
    worst = {name: round(max(each.get(name, 0) for _, _, each in seconds))
             for name in ("busy_pct", "in_mbps", "out_mbps", "late_ms", "queued_ms", "lost", "dropped")}
    bad = [f"{at} s {host} " + " ".join(f"{name}={each[name]:.0f}" for name in names) for at, host, each in sorted(
        seconds, key=lambda second: second[:2]) if (names := [name for name, limit in (
            ("late_ms", 40), ("queued_ms", 100), ("lost", 0)) if each.get(name, 0) > limit])]
    return f"rig, the worst second of any host: {json.dumps(worst)}\nrig, {len(bad)} bad seconds: {'; '.join(bad)}\n"


def judge(name: str, arguments: argparse.Namespace) -> int:
    """`holdfast check` runs beside it only so that the two can be compared."""
    folder = arguments.records / name
    probes = {file.parent.name: json.loads(file.read_text()) for file in folder.glob("*/probe.json")}
    offsets = [offset for probe in probes.values() for offset in probe["offsets_ms"]]
    error = ["--clock-error-ms", str(math.ceil(max(offsets) - min(offsets) + CLOCK_MARGIN_MS))]
    with open(arguments.results / f"{name}.txt", "w") as ours, open(arguments.results / f"{name}.check", "w") as theirs:
        print(*error, "\n" + describe_rig(probes), file=ours, end="", flush=True)
        with subprocess.Popen([arguments.program, "check", folder, "--verbose", *error], stdout=theirs, stderr=theirs):
            return subprocess.call([sys.executable, HERE / "judge.py", folder, "--program", arguments.program, *error],
                                   stdout=ours, stderr=ours)


def main() -> int:
    arguments = parse_arguments()
    arguments.results.mkdir(parents=True, exist_ok=True)
    judges = dict(zip(arguments.relays, arguments.scenarios))
    if len(judges) < len(arguments.scenarios):
        sys.exit("each scenario needs a relays' host of its own to judge it")
    hosts = {*arguments.encoders, *arguments.relays, *arguments.viewers}
    with socket.create_server(("", RECORDS_PORT)) as listener, ThreadPoolExecutor() as pool:
        start_at = arguments.start_at
        for name in arguments.scenarios:
            scenario = load(name, arguments)
            if time.time() > start_at - 15:
                sys.exit(f"it is too late to start {name}")
            asyncio.run(Host(arguments, scenario, start_at).run())
            start_at += scenario["duration_s"] + BETWEEN_RUNS_S
        sending = [pool.submit(send, arguments.records / name, arguments.me, host)
                   for host, name in judges.items() if host != arguments.me]
        if arguments.me in judges:
            receive(listener, arguments.records / judges[arguments.me], len(hosts) - 1)
        for each in sending:
            each.result()
    return judge(judges[arguments.me], arguments) if arguments.me in judges else 0


if __name__ == "__main__":
    sys.exit(main())
