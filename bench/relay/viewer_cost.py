#!/usr/bin/env python3
"""Prints the CPU that a simulated viewer and its relay take for a viewer-second, in a trial of a scenario.

It runs any release since 0.7.0, with viewers in modelled time where the release has that. Both figures are of the
whole run, with the joins, and with those who stay in real time.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default=ROOT / "scenarios/one-relay.json")
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--viewer-time", choices=["real", "modelled"], default="modelled")
    parser.add_argument("--scale", type=float, default=1, help="of the number of viewers")
    parser.add_argument("--seconds", type=float, help="in place of the scenario's length")
    parser.add_argument("--slides", action="store_true", help="a stream with a real lecture's sizes, and sound")
    parser.add_argument("--report", type=Path, help="keep the trial's report here")
    return parser.parse_args()


def slides() -> dict[str, Any]:
    """Sized as the whole lecture of docs/picture.md: 0.44 Mbit/s as sent, with two page turns in 20 s."""
    kinds = {"still": (10, 0), "pointer": (150, 0.3), "typing": (100, 1), "scroll": (1400, 1), "film": (3500, 0.2),
             "flip": (92_000, 1)}
    page = [("flip", 1), ("still", 59)]
    cycle = [("pointer", 60), ("still", 90), *page, ("typing", 120), ("scroll", 60), ("pointer", 60), *page,
             ("film", 60), ("still", 30)]
    return {"sound": True, "floor_bytes": 60, "key_bytes": 110_000, "spread": 0.04,
            "kinds": {name: {"change_bytes": size, "carry": carry} for name, (size, carry) in kinds.items()},
            "phases": [{"kind": kind, "frames": frames} for kind, frames in cycle]}


def shaped(options: argparse.Namespace) -> dict[str, Any]:
    scenario: dict[str, Any] = json.loads(options.scenario.read_text())
    scenario["duration_s"] = options.seconds or scenario["duration_s"]
    if options.slides:
        scenario["stream"].update(slides())
    for cohort in scenario["cohorts"]:
        for wave in cohort["joins"]:
            wave["count"] = max(1, round(wave["count"] * options.scale))
        cohort["count"] = sum(wave["count"] for wave in cohort["joins"])
    return scenario


def describe(figures: dict[str, Any]) -> str:
    return (f"{figures['viewers']} viewers, {figures['freezes']} freezes, "
            f"raw gap p99.9 {figures['raw_gap_ms']['p999']:.0f} max {figures['raw_gap_ms']['max']:.0f}, "
            f"uneven {figures['uneven_share']:.2%}, delay p99 {figures['delay_ms']['p99']:.0f}, "
            f"join p50 {figures['join_ms']['p50']:.0f}, bytes {figures['bytes_ratio']:.3f}, "
            f"holes {figures['sound']['holes_per_min']}")


def main() -> None:
    options = parse_arguments()
    known = subprocess.run([options.program, "trial", "--help"], capture_output=True, text=True).stdout
    with tempfile.TemporaryDirectory() as folder:
        scenario, file = Path(folder, "scenario.json"), options.report or Path(folder, "report.json")
        scenario.write_text(json.dumps(shaped(options)))
        flags = [f"--viewer-time={options.viewer_time}"] if "--viewer-time" in known else []
        said = subprocess.run([options.program, "trial", scenario, f"--seed={options.seed}", "--report", file, *flags],
                              text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        swarm = re.search(r"swarm: ([\d.]+) CPU s", said)
        if swarm is None or not file.exists():
            raise SystemExit(said)
        report = json.loads(file.read_text())
    print(*re.findall(r"^(?:swarm|warning): .*", said, re.MULTILINE), sep="\n")
    print("all:", describe(report["all"]))
    if report.get("real_time"):
        print("in real time:", describe(report["real_time"]["all"]))
    failed = " ".join(f"{rule}={count}" for rule, count in report["rules"].items() if count)
    seconds = report["viewer_seconds"]
    print(f"{report['viewers']['refused']} refused, fails: {failed or 'none'}")
    print(f"viewer {float(swarm[1]) / seconds * 1e6:.0f} us, relay {report['relay_cpu_s'] / seconds * 1e6:.0f} us",
          "for a viewer-second")


if __name__ == "__main__":
    main()
