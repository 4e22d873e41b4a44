#!/usr/bin/env python3
"""Fits the costs by which a relay counts its seats: so much for a viewer, and so much for a byte.

One relay serves one-relay.json's mix of links, while the screen goes from still to nearly the cap in steps.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple
from urllib.request import urlopen

from relay_cost import ROOT, find_relay

CHANGE_BYTES = [10, 1000, 5850, 9000, 10, 3000, 5850, 9000]
FPS = 30
JOINS_S = 8
STEP_S = 4
SETTLING_S = 1


class Totals(NamedTuple):
    at: float
    cpu_s: float
    sent_bytes: float
    seats: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--viewers", type=int, default=600)
    parser.add_argument("--silent", action="store_true", help="a stream with no sound")
    parser.add_argument("--max-mbps", type=float, default=3.2, help="the steps grow with it")
    return parser.parse_args()


def stepped_scenario(options: argparse.Namespace) -> str:
    scenario = json.loads((ROOT / "scenarios/one-relay.json").read_text())
    scenario["duration_s"] = JOINS_S + STEP_S * len(CHANGE_BYTES) + 1
    scenario["sites"][0]["max_viewers"] = options.viewers
    scale = options.max_mbps / 3.2
    kinds = {f"step{size}": {"change_bytes": round(size * scale), "carry": 0.2} for size in CHANGE_BYTES}
    steps = [(CHANGE_BYTES[0], JOINS_S)] + [(size, STEP_S) for size in CHANGE_BYTES]
    scenario["stream"].update(sound=not options.silent, max_mbps=options.max_mbps, kinds=kinds,
                              phases=[{"kind": f"step{size}", "frames": FPS * span} for size, span in steps])
    planned = sum(cohort["count"] for cohort in scenario["cohorts"])
    for cohort in scenario["cohorts"]:
        count = cohort["count"] * options.viewers // planned
        cohort.update(count=count, joins=[{"from_s": 1, "to_s": JOINS_S - 3, "count": count}])
    return json.dumps(scenario)


def read_totals(relay: Path) -> Totals:
    """Just after the relay has published its figures, which it does four times a second."""
    arguments = (relay / "cmdline").read_text().split("\0")

    def read_metrics() -> dict[str, str]:
        with urlopen(f"http://{arguments[arguments.index('--admin-listen') + 1]}/metrics") as answer:
            return dict(re.findall(r"^holdfast_relay_(\w+)\S* (\S+)$", answer.read().decode(), re.MULTILINE))

    stale = read_metrics()
    while (metrics := read_metrics())["sent_bytes_total"] == stale["sent_bytes_total"]:
        time.sleep(0.02)
    return Totals(time.monotonic(), int((relay / "schedstat").read_text().split()[0]) / 1e9,
                  float(metrics["sent_bytes_total"]), float(metrics["cpu_seats"]))


def main() -> None:
    options = parse_arguments()
    rates, costs = [], []
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder, "scenario.json")
        scenario.write_text(stepped_scenario(options))
        with subprocess.Popen([options.program, "trial", scenario], stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT) as trial:
            assert trial.stdout is not None
            trial.stdout.readline()
            start, relay = time.monotonic(), find_relay(trial)
            for step in range(len(CHANGE_BYTES)):
                time.sleep(start + JOINS_S + step * STEP_S + SETTLING_S - time.monotonic())
                before = read_totals(relay)
                time.sleep(STEP_S - 2 * SETTLING_S)
                after = read_totals(relay)
                viewer_seconds = options.viewers * (after.at - before.at)
                rates.append((after.sent_bytes - before.sent_bytes) / viewer_seconds)
                costs.append((after.cpu_s - before.cpu_s) / viewer_seconds)
                print(f"{rates[-1] / 1e3:.0f} kB and {costs[-1] * 1e6:.0f} µs a viewer-second, {after.seats:.0f} seats")
            trial.communicate()
    byte, viewer = statistics.linear_regression(rates, costs)
    print(f"a viewer costs {viewer * 1e6:.0f} µs a second, and a byte {byte * 1e9:.2f} ns")


if __name__ == "__main__":
    main()
