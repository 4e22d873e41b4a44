#!/usr/bin/env python3
"""Measures what lectures of five viewers cost the three relays that carry them all, in trials on real processes.

usage: lecture_cost.py HOLDFAST LECTURES...

Each has the stream of scenarios/campus-small.json, with sound and two encoders, and viewers on its campus link.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

CAMPUS = Path(__file__).resolve().parents[2] / "scenarios/campus-small.json"
CLASS_SIZE = 5
SETTLED_S = 12
MEASURED_S = 20


def scenario_of(lectures: int) -> Any:
    campus = json.loads(CAMPUS.read_text())
    names = [f"c{each}" for each in range(lectures)]
    cohort = {"link": "campus", "count": CLASS_SIZE, "relays": [0, 2],
              "joins": [{"from_s": 3, "to_s": 6, "count": CLASS_SIZE}]}
    return campus | {
        "duration_s": SETTLED_S + MEASURED_S + 2, "events": [], "checks": {"refusals": "none"},
        "sites": [campus["sites"][0] | {"relays": [0, 2]}],
        "lectures": [{"name": name, "first_frame": 613 * each % 1600} for each, name in enumerate(names)],
        "cohorts": [cohort | {"name": name, "lecture": name} for name in names]}


def relay_threads(trial: int) -> list[Path]:
    children = [Path("/proc", child) for file in Path(f"/proc/{trial}/task").glob("*/children")
                for child in file.read_text().split()]
    return [thread for child in children if b"\0relay\0" in (child / "cmdline").read_bytes()
            for thread in (child / "task").iterdir()]


def cpu_seconds(thread: Path) -> float:
    return int((thread / "schedstat").read_text().split()[0]) / 1e9


def measure(holdfast: str, lectures: int) -> tuple[float, float, Any]:
    """Gives the cores of all relays together and of the busiest first thread, and the trial's report."""
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "scenario.json"), Path(folder, "report.json")
        file.write_text(json.dumps(scenario_of(lectures)))
        with subprocess.Popen([holdfast, "trial", file, "--report", report], stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as trial:
            assert trial.stdout
            if "relays are up" not in (line := trial.stdout.readline()):
                sys.exit(line)
            time.sleep(SETTLED_S)
            before = {thread: cpu_seconds(thread) for thread in relay_threads(trial.pid)}
            time.sleep(MEASURED_S)
            used = {thread: (cpu_seconds(thread) - seconds) / MEASURED_S for thread, seconds in before.items()}
            trial.communicate()
        first_thread = max(cores for thread, cores in used.items() if thread.name == thread.parts[2])
        return sum(used.values()), first_thread, json.loads(report.read_text())


def main() -> None:
    last, last_cores = 0, 0.0
    print("lectures  all relays  each one more  first thread  violations  freezes")
    for lectures in map(int, sys.argv[2:]):
        cores, first_thread, report = measure(sys.argv[1], lectures)
        print(f"{lectures:8} {cores:11.1%} {(cores - last_cores) / (lectures - last):14.2%} {first_thread:13.1%} "
              f"{sum(report['violations'].values()):11} {report['all']['freezes']:8}", flush=True)
        last, last_cores = lectures, cores


if __name__ == "__main__":
    main()
