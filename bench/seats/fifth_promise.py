#!/usr/bin/env python3
"""Simulates full dense fleets in which every lecture turns its pages at once and then shows film.

Each case adds one hardship to that.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
SHARES = {"campus": 0.5, "home": 0.3, "campus_weak": 0.1, "home_weak": 0.05, "far": 0.03, "wired": 0.02}
SEATS_PER_MBPS = 0.74
LINK_MBPS = 200

Json = dict[str, Any]


def fleet(relays: int, lectures: int, students: int, mbps: int = LINK_MBPS) -> Json:
    scenario: Json = json.loads((ROOT / "scenarios/ten-at-once.json").read_text())
    scenario["sites"][0].update(relays=[0, relays - 1], egress_mbps=mbps)
    scenario.update(checks={"masked": True}, events=[], cohorts=[], encoders=2)
    scenario["lectures"] = [{"name": f"l{index}", "encoders": 2} for index in range(lectures)]
    for lecture in scenario["lectures"]:
        for link, share in SHARES.items():
            count = round(students * share / lectures)
            scenario["cohorts"].append({
                "name": f"{lecture['name']}-{link}", "lecture": lecture["name"], "link": link, "count": count,
                "relays": [0, relays - 1], "joins": [{"from_s": 3, "to_s": 18, "count": count}]})
    return scenario


def lone(relays: int, mbps: int) -> Json:
    """One lecture, whose class fits with a relay lost. The rest ask in the film."""
    scenario = fleet(relays, 1, round((relays - 1) * (mbps * SEATS_PER_MBPS - 2)), mbps)
    del scenario["lectures"]
    scenario["class_size"] = sum(cohort["count"] for cohort in scenario["cohorts"])
    for cohort in scenario["cohorts"]:
        del cohort["lecture"]
        cohort["joins"].append({"from_s": 42, "to_s": 48, "count": cohort["count"] // 5})
        cohort["count"] += cohort["count"] // 5
    return scenario


def websockets(scenario: Json) -> Json:
    scenario["links"]["home"]["udp_blocked"] = True
    return scenario


def threads(scenario: Json) -> Json:
    scenario["sites"][0].update(threads=4, max_viewers=LINK_MBPS)
    return scenario


def turning_lossy(scenario: Json) -> Json:
    """Half of the links go between no loss and 8%, in spells of about 20 s."""
    scenario["links"]["campus"]["down"]["loss"] = {
        "model": "gilbert_elliott", "good_pct": 0.1, "bad_pct": 8, "good_mean_ms": 20_000, "bad_mean_ms": 20_000,
        "bad_max_ms": 60_000, "mean_pct": 4}
    return scenario


def takeovers(scenario: Json) -> Json:
    """Each leader dies just after a page turn."""
    for lecture in scenario.get("lectures", [None]):
        who = {"role": "encoder"} | ({"lecture": lecture["name"]} if lecture else {})
        scenario["events"].append({"at_s": 28.1, "kind": "kill", "who": who, "for_s": 5, "state": "kept"})
    return scenario


def lost_hub(scenario: Json, at_s: float = 28.1) -> Json:
    scenario["events"].append({"at_s": at_s, "kind": "kill", "who": {"role": "hub"}, "for_s": None, "state": "kept"})
    return scenario


def tree() -> Json:
    """Its hubs are full of viewers, and feed 56 relays that seat few."""
    scenario = lone(12, LINK_MBPS)
    scenario["sites"].append(scenario["sites"][0] | {"name": "far", "relays": [12, 67], "max_viewers": 2})
    return scenario


def campus() -> Json:
    return fleet(3, 4, round(2 * LINK_MBPS * SEATS_PER_MBPS) - 16)


def one_relay() -> Json:
    return fleet(1, 4, round(2 * LINK_MBPS * SEATS_PER_MBPS) - 16, 2 * LINK_MBPS)


CASES: dict[str, Callable[[], Json]] = {
    "one relay": one_relay,
    "WebSockets": lambda: websockets(one_relay()),
    "threads": lambda: threads(campus()),
    "links turn lossy": lambda: turning_lossy(one_relay()),
    "takeovers": lambda: takeovers(one_relay()),
    "a lost relay": lambda: lost_hub(campus()),
    "a relay lost in the film": lambda: lost_hub(campus(), 42),
    "a lone lecture": lambda: takeovers(lone(3, LINK_MBPS)),
    "a lost hub": lambda: lost_hub(tree()),
}


def play(program: Path, name: str, seed: int, folder: Path) -> str:
    file, result = (folder / f"{name}-{seed}{suffix}.json" for suffix in ("", "-report"))
    file.write_text(json.dumps(CASES[name]()))
    run = subprocess.run([program, "sim", file, f"--seed={seed}", "--report", result], capture_output=True, text=True)
    if run.returncode > 1:
        return f"| {name} | {seed} | {run.stderr.strip()} |"
    report = json.loads(result.read_text())
    figures = report["all"]
    broken = ", ".join(f"{check} ({count})" for check, count in report["violations"].items() if count) or "none"
    return (f"| {name} | {seed} | {report['viewers']['admitted']} | {figures['fps_min']:.1f} | {figures['freezes']} | "
            f"{figures['raw_gap_ms']['max']:.0f} | {figures['delay_ms']['p99']:.0f} | {broken} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--case", action="append", choices=CASES)
    parser.add_argument("--keep", type=Path, help="a folder for the scenarios and reports")
    options = parser.parse_args()
    print("| case | seed | seated | lowest fps | freezes | worst gap, ms | delay p99, ms | broken checks |")
    print("|---" * 8 + "|")
    runs = [(name, seed) for name in options.case or CASES for seed in options.seeds]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(play, options.program, name, seed, options.keep or Path(folder)) for name, seed in runs]
        for job in jobs:
            print(job.result(), flush=True)


if __name__ == "__main__":
    main()
