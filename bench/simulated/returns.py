#!/usr/bin/env python3
"""Times viewers' returns in `sim`: from a block's end to a picture under 1 s old, and the keys that they cost.

Usage: returns.py HOLDFAST FIRST_SEED RUNS
Each run has 24 viewers on campus, weak and far links. Each has one outage or sleep of 1.5 to 12 s.
"""

import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

LINKS = ("campus", "home_weak", "far")
EACH = 8
Json = dict[str, Any]


def scenario(kind: str) -> Json:
    made: Json = json.loads((Path(__file__).resolve().parents[2] / "scenarios/lecture-small.json").read_text())
    made["stream"]["sound"] = True
    joins = [{"from_s": 3, "to_s": 6, "count": EACH}]
    return made | {
        "duration_s": 32, "checks": {},
        "sites": [{"name": "a", "relays": [0, 2], "core_rtt_ms": 1, "core_loss_pct": 0.01, "max_viewers": 48,
                   "egress_mbps": 2000}],
        "links": {link: made["links"][link] for link in LINKS},
        "cohorts": [{"name": link, "link": link, "count": EACH, "relays": [0, 2], "joins": joins} for link in LINKS],
        "events": [{"at_s": 10, "kind": kind, "who": {"cohort": link, "pick": EACH}, "for_s": [1.5, 12]}
                   for link in LINKS]}


def returns(program: str, kind: str, seed: int) -> list[tuple[str, float, int]]:
    with tempfile.TemporaryDirectory(prefix="holdfast-") as folder:
        file, records = Path(folder, "scenario.json"), Path(folder, "records")
        file.write_text(json.dumps(scenario(kind)))
        subprocess.run([program, "sim", file, "--seed", str(seed), "--records", records],
                       stdout=subprocess.DEVNULL, check=False)
        dump = subprocess.run([program, "dump", records], capture_output=True, text=True, check=True).stdout
    wanted = ('"fault"', '"captured"', '"displayed"', '_key"')
    ends: dict[int, float] = {}
    captured: dict[tuple[int, int], float] = {}
    live: dict[int, float] = {}
    keys: dict[int, set[int]] = defaultdict(set)
    for each in (json.loads(line) for line in dump.splitlines() if any(word in line for word in wanted)):
        viewer = int(each.get("viewer", "0"), 16) - 1
        if each.get("note") == "fault":
            ends[each["id"]] = each["until_us"] / 1e6
        elif each.get("event") == "captured":
            captured[each["term"], each["frame"]] = each["t"]
        elif each.get("event") == "sent" and each["t"] > 10:
            keys[viewer].add(each["frame"])
        elif each.get("event") == "displayed" and each["t"] > ends[viewer]:
            if each["t"] - captured[each["term"], each["frame"]] < 1:
                live.setdefault(viewer, each["t"] - ends[viewer])
    return [(LINKS[viewer // EACH], live.get(viewer, 32 - end), len(keys[viewer])) for viewer, end in ends.items()]


def main(program: str, first: str, runs: str) -> None:
    print("| block | link | returns | to a live picture, ms: mean | p50 | p95 | max | keys |")
    for kind in ("outage", "sleep"):
        rows = [row for seed in range(int(first), int(first) + int(runs)) for row in returns(program, kind, seed)]
        for link in LINKS:
            times = [1000 * time for name, time, _ in rows if name == link]
            cuts = statistics.quantiles(times, n=20)
            figures = (len(times), statistics.mean(times), cuts[9], cuts[18], max(times),
                       sum(keys for name, _, keys in rows if name == link))
            print(f"| {kind} | {link} |", " | ".join(f"{figure:.0f}" for figure in figures), "|", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
