#!/usr/bin/env python3
"""Plays a scenario, and prints what the fleet did in each span of time, and then the rules that it broke.

Usage: timeline.py HOLDFAST sim|trial FILE [FLAG...]
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

STEP_S = 2
COUNTED = ("admitted", "redirected", "turned_away", "refused", "displayed")
LONG_GAP_S = 0.183  # a freeze, at 30 frames a second


def print_timeline(program: str, records: Path, troubled: set[int]) -> None:
    """A bystander is a viewer that has shown no frame from a relay of `troubled`."""
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    shown_at: dict[str, float] = {}
    touched: set[str] = set()
    with subprocess.Popen([program, "dump", records, "--event", ",".join(COUNTED)], stdout=subprocess.PIPE) as dump:
        for event in map(json.loads, dump.stdout or []):
            row, viewer = counts[int(event["t"] // STEP_S)], event["viewer"]
            row[event["event"]] += 1
            if event["event"] != "displayed":
                continue
            if event["relay"] in troubled:
                touched.add(viewer)
            if event["t"] - shown_at.get(viewer, event["t"]) > LONG_GAP_S:
                row["freezes"] += 1
                row["of_bystanders"] += viewer not in touched
            shown_at[viewer] = event["t"]
    columns = (*COUNTED, "freezes", "of_bystanders")
    print(f"{'from (s)':14}", *(f"{step * STEP_S:5}" for step in sorted(counts)))
    for name in columns:
        print(f"{name:14}", *(f"{counts[step][name]:5}" for step in sorted(counts)))


def main(program: str, *command: str) -> None:
    with tempfile.TemporaryDirectory(prefix="holdfast-") as folder:
        records, report = Path(folder, "records"), Path(folder, "report.json")
        subprocess.run([program, *command, "--records", records, "--report", report],
                       stdout=subprocess.DEVNULL, check=False)
        notes = [json.loads(line) for file in records.glob("*.hfnotes") for line in file.read_text().splitlines()]
        print_timeline(program, records, {note["id"] for note in notes if note.get("target") == "relay"})
        print({rule: count for rule, count in json.loads(report.read_text())["rules"].items() if count})


if __name__ == "__main__":
    main(*sys.argv[1:])
