#!/usr/bin/env python3
"""Runs each scenario in `trial`, and prints the figures that docs/performance.md gives, in one line.

To compare two builds, run them in turn on an idle machine, with the same seeds.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def measure(program: Path, scenario: Path, seed: int) -> str:
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "report.json")
        said = subprocess.run([program, "trial", scenario, f"--seed={seed}", "--report", file], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        if not file.exists():
            raise SystemExit(said)
        report = json.loads(file.read_text())
    figures, viewers = report["all"], report["viewers"]
    late = re.search(r"\d+ ms late", said)
    failed = " ".join(f"{rule}={count}" for rule, count in report["rules"].items() if count)
    return (f"{report['relay_cpu_s'] / report['viewer_seconds'] * 1e6:.0f} µs a viewer-second, "
            f"{viewers['admitted']} admitted, {viewers['refused']} refused, "
            f"gap {figures['net_gap_ms']['max']:.0f}, raw gap {figures['raw_gap_ms']['max']:.0f}, "
            f"{figures['share_raw_over_150ms']:.2%} over 150, {figures['freezes']} freezes, "
            f"uneven {figures['uneven_share']:.2%}, delay p99 {figures['delay_ms']['p99']:.0f}, "
            f"age p99 {figures['age_ms']['p99']:.0f}, "
            f"join p50 {figures['join_ms']['p50']:.0f} p99 {figures['join_ms']['p99']:.0f}, "
            f"{figures['fps_min']:.1f} fps, bytes {figures['bytes_ratio']:.3f}, "
            f"{report['server_sent_bytes'] / 1e9:.2f} GB between servers, "
            f"swarm {late[0] if late else 'untimed'}, fails: {failed or 'none'}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--seed", type=int, required=True)
    options = parser.parse_args()
    for scenario in options.scenarios:
        print(f"{scenario.stem} {options.seed}: {measure(options.program, scenario, options.seed)}", flush=True)


if __name__ == "__main__":
    main()
