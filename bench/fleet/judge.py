#!/usr/bin/env python3
"""Gathers every host's records, sums up the probes, judges the run as one, and keeps an excerpt of it.

A viewer's events lie on several hosts, and a declaration's citations on many, so no host can be judged alone.
"""

import argparse
import json
import math
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from layout import ENCODER_HOSTS, PROGRAM, RECORDS_PORT, Layout

HOSTS_AT_ONCE = 24
HOST_PATIENCE_S = 300
CLOCK_MARGIN_MS = 2  # for an echo that takes longer one way than the other
FIGURES = ("busy_pct", "server_pct", "swarm_pct", "stolen_pct", "in_mbps", "out_mbps", "kilopackets", "dropped",
           "late_ms", "queued_ms", "own_queue_ms", "lost")
MOST_TRACED = 150


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder that plan.py wrote")
    parser.add_argument("--records", required=True, type=Path, help="where to gather them: 1.3 kB a viewer and second")
    parser.add_argument("--results", required=True, type=Path, help="for the report, the probes and the excerpt")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def connect(host: str) -> socket.socket:
    give_up = time.monotonic() + HOST_PATIENCE_S
    while True:
        try:
            return socket.create_connection((host, RECORDS_PORT))
        except ConnectionRefusedError:
            if time.monotonic() > give_up:
                raise SystemExit(f"{host} offers no records") from None
            time.sleep(1)


def gather(host: str, folder: Path) -> Any:
    """A host that an earlier try has gathered is not asked again."""
    if not folder.exists():
        partial = folder.with_name(f"{folder.name}.partial")
        partial.mkdir(parents=True, exist_ok=True)
        with connect(host) as connection:
            subprocess.run(["tar", "-xJ", "-C", partial], stdin=connection.fileno(), check=True)
            partial.rename(folder)
            connection.send(b".")
    summary = json.loads((folder / "host.json").read_text())
    late = [re.search(r"was (\d+) ms late", log.read_text()) for log in folder.glob("swarm.log")]
    return summary | {"swarm_late_ms": int(late[0][1]) if late and late[0] else 0}


def print_rig(hosts: list[Any]) -> None:
    print("The relays' hosts, in each 5 s: the median host's worst second / the worst host's (its name)")
    for figure in FIGURES:
        print(f"{figure}:")
        cells = []
        for at in range(0, len(hosts[0]["seconds"]), 5):
            worst = [(max(second.get(figure, 0) for second in host["seconds"][at:at + 5]), host["host"])
                     for host in hosts[ENCODER_HOSTS:]]
            value, name = max(worst)
            cells.append(f"{at} s: {statistics.median(each for each, _ in worst):.0f}/{value:.0f} ({name})")
        print("  " + "  ".join(cells))
    for host in hosts[:ENCODER_HOSTS]:
        means = {way: statistics.mean(second[way] for second in host["seconds"] if way in second)
                 for way in ("in_mbps", "out_mbps")}
        print(f"The encoder on {host['host']} used {host['cpu_s']:.1f} CPU s; its host sent "
              f"{means['out_mbps']:.1f} Mbit/s and received {means['in_mbps']:.1f}.")
    print(f"The busiest hub fed {max(host['most_children'] for host in hosts)} relays.")
    late = sorted((host["swarm_late_ms"], host["host"]) for host in hosts[ENCODER_HOSTS:])
    print(f"The swarms ran {late[len(late) // 2][0]} ms late at the median, and {late[-1][0]} on {late[-1][1]}.")


def keep_excerpt(arguments: argparse.Namespace) -> None:
    """It has the hosts' logs, and all the events of the viewers whom the report names first."""
    named = dict.fromkeys(re.findall(r"viewer (\d+) \(", (arguments.results / "report.json").read_text()))
    with tempfile.TemporaryDirectory() as scratch:
        excerpt = Path(scratch) / "excerpt"
        subprocess.run([arguments.program, "excerpt", arguments.records, excerpt,
                        *(f"--viewer={number}" for number in list(named)[:MOST_TRACED])], check=True)
        for log in arguments.records.glob("*/*.log"):
            lines = (line for line in log.read_text().splitlines(True) if '"event":"visit"' not in line)
            (excerpt / f"{log.parent.name}-{log.name}").write_text("".join(lines))
        subprocess.run(["tar", "-c", "-I", "xz -3 -T0", "-f", arguments.results / "excerpt.tar.xz", "-C", scratch,
                        excerpt.name], check=True)


def main() -> int:
    arguments = parse_arguments()
    names = Layout.load(arguments.plan).hosts
    with ThreadPoolExecutor(HOSTS_AT_ONCE) as pool:
        hosts = list(pool.map(gather, names, (arguments.records / name for name in names)))
    arguments.results.mkdir(parents=True, exist_ok=True)
    (arguments.results / "hosts.json").write_text(json.dumps(hosts))
    notes = (line for file in arguments.records.glob("*/host.hfnotes") for line in file.read_text().splitlines(True))
    (arguments.results / "faults.jsonl").write_text("".join(line for line in notes if '"fault"' in line))
    print_rig(hosts)
    offsets = [offset for host in hosts for offset in host["offsets_ms"]]
    error_ms = math.ceil(max(offsets) - min(offsets) + CLOCK_MARGIN_MS)
    print(f"The clocks were within {error_ms} ms of each other.", flush=True)
    status = subprocess.run([arguments.program, "check", arguments.records, "--clock-error-ms", str(error_ms),
                             "--verbose", "--report", arguments.results / "report.json"]).returncode
    if (arguments.results / "report.json").exists():
        keep_excerpt(arguments)
    troubles = [f"FAILED: {host['host']}: {trouble}" for host in hosts for trouble in host["troubles"]]
    print(*troubles, sep="\n")
    return status or int(bool(troubles))


if __name__ == "__main__":
    sys.exit(main())
