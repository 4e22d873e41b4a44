#!/usr/bin/env python3
"""Gathers every host's records, sums up the probes, judges the run as one, and keeps an excerpt of it.

A viewer's events lie on several hosts, and a declaration's citations on many, so no host can be judged alone.
"""

import argparse
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from excuses import LEAST_KEPT_UP, copy_with_excuses, fell_behind, find_excused, mean_of
from layout import PROGRAM, RECORDS_PORT, Layout

HOSTS_AT_ONCE = 24
HOST_PATIENCE_S = 300
CLOCK_MARGIN_MS = 2  # for an echo that takes longer one way than the other
FIGURES = ("busy_pct", "server_pct", "swarm_pct", "stolen_pct", "in_mbps", "out_mbps", "kilopackets", "dropped",
           "late_ms", "queued_ms", "own_queue_ms", "lost")
PROGRESS_S = 5  # between a swarm's lines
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
    logs = "".join(log.read_text() for log in folder.glob("swarm.log"))
    late = re.search(r"was (\d+) ms late at worst, at ([-\d.]+) s", logs)
    counts = {int(at): int(count) for at, count in re.findall(r"(\d+) of \d+ s: (\d+) of \d+ viewers present", logs)}
    summary["present"] = [counts.get(PROGRESS_S * round(at / PROGRESS_S), 0) for at in range(len(summary["seconds"]))]
    return summary | {"swarm_late_ms": int(late[1]) if late else 0, "swarm_late_at_s": float(late[2]) if late else 0}


def print_rig(hosts: list[Any]) -> None:
    print("| hosts | reading | mean: the median host | the worst | worst second: the median host | the worst |")
    print("|---" * 6 + "|")
    for role in dict.fromkeys(host["role"] for host in hosts):
        its = [host for host in hosts if host["role"] == role]
        for figure in FIGURES:
            means = sorted((mean_of(host, figure), host["host"]) for host in its)
            peaks = sorted(max((second.get(figure, 0), host["host"], at) for at, second in enumerate(host["seconds"]))
                           for host in its)
            if peaks[-1][0] > 0:
                print(f"| {role} | {figure} | {means[len(its) // 2][0]:.1f} | {means[-1][0]:.1f} ({means[-1][1]}) | "
                      f"{peaks[len(its) // 2][0]:.0f} | {peaks[-1][0]:.0f} ({peaks[-1][1]}, at {peaks[-1][2]} s) |")
    print(f"The busiest hub fed {max(host['most_children'] for host in hosts)} relays.")
    late = sorted((host["swarm_late_ms"], host["host"]) for host in hosts if host["swarm_late_ms"]) or [(0, "none")]
    print(f"The swarms ran {late[len(late) // 2][0]} ms late at the median, and {late[-1][0]} on {late[-1][1]}.")


def check(arguments: argparse.Namespace, records: Path, error_ms: int, report: str, *flags: str) -> int:
    sys.stdout.flush()
    return subprocess.run([arguments.program, "check", records, "--clock-error-ms", str(error_ms), "--verbose",
                           "--report", arguments.results / report, *flags]).returncode


def check_those_who_kept_up(arguments: argparse.Namespace, excused: list[str], error_ms: int) -> int:
    with tempfile.TemporaryDirectory() as scratch:
        share = copy_with_excuses(arguments.records, excused, Path(scratch))
        print(f"\nAgain, with the viewers of {', '.join(excused)} owed only safety. {share:.1%} kept up.")
        status = check(arguments, Path(scratch), error_ms, "report-kept-up.json")
    if share < LEAST_KEPT_UP:
        print(f"FAILED: under {LEAST_KEPT_UP:.0%} of the viewers had a host that kept up")
    return status or int(share < LEAST_KEPT_UP)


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
    print(f"The clocks were within {error_ms} ms of each other.")
    excused = find_excused(hosts)
    if others := [each["host"] for each in hosts if fell_behind(each) and each["host"] not in excused]:
        print(f"These fell behind, and are not excused: {', '.join(others)}.")
    status = check(arguments, arguments.records, error_ms, "report.json", "--time")
    if excused and status in (0, 1):
        status = min(status, check_those_who_kept_up(arguments, excused, error_ms))
    if (arguments.results / "report.json").exists():
        keep_excerpt(arguments)
    troubles = [f"FAILED: {host['host']}: {trouble}" for host in hosts for trouble in host["troubles"]]
    print(*troubles, sep="\n")
    return status or int(bool(troubles))


if __name__ == "__main__":
    sys.exit(main())
