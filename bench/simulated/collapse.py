#!/usr/bin/env python3
"""Plays the campus whose network queues, and prints a row of a table for each seed. See journal/collapse.md."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

from crowd import FOLDER, seconds_until_live

FILE = FOLDER.parent / "cases/collapse.json"
CALM_S = 8  # before the squeeze, when all have joined


def growth(output: str, hosts: str, start: int) -> float:
    """The busiest second of any such host from `start` on, over the busiest calm one."""
    cards = [list(map(int, line.split())) for line in re.findall(f"{hosts} host offered, in Mbit/s:(.*)", output)]
    return max(max(card[start:]) for card in cards) / max(max(card[start - CALM_S:start]) for card in cards)


def row(program: str, seed: int) -> str:
    squeeze = json.loads(FILE.read_text())["hosts"]["squeezes"][0]
    with tempfile.TemporaryDirectory(prefix="holdfast-") as scratch:
        records, report = Path(scratch, "records"), Path(scratch, "report.json")
        output = subprocess.run([program, "sim", FILE, "--seed", str(seed), "--threads", "1", "--verbose", "--records",
                                 records, "--report", report], capture_output=True, text=True, check=False).stdout
        broken = [f"{rule} {count}" for rule, count in json.loads(report.read_text())["rules"].items() if count]
        live = seconds_until_live(program, records, squeeze["from_s"], squeeze["to_s"])
    relays, encoders = (growth(output, hosts, squeeze["from_s"]) for hosts in ("A relay's", "An encoders'"))
    return f"| {seed} | {relays:.2f} | {encoders:.2f} | {live:.1f} | {', '.join(broken)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of holdfast")
    parser.add_argument("seeds", type=int, nargs="+")
    options = parser.parse_args()
    print("| seed | relays' bytes over calm | encoders' | live, s | broken |\n" + "|---" * 5 + "|")
    for seed in options.seeds:
        print(row(options.program, seed), flush=True)


if __name__ == "__main__":
    main()
