#!/usr/bin/env python3
"""Measures what one relay costs: a trial of scenarios/one-relay.json, with the relay on cores of its own.

The viewers keep the scenario's mix of links. The steady figures leave out the time in which they join.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import urlopen

ROOT = Path(__file__).resolve().parents[2]
FIRST_JOIN_S = 3
SETTLING_S = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--viewers", type=int, default=1000)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--source-mbps", type=float, help="a steady stream, in place of the lecture's phases")
    parser.add_argument("--max-mbps", type=float, default=3.2, help="the stream's cap, which seats are counted for")
    parser.add_argument("--dense", choices=["dense-gigabit", "dense-lecture"],
                        help="that scenario's stream at the lowest guaranteed rate, with viewers in modelled time")
    parser.add_argument("--join-seconds", type=float, default=7)
    parser.add_argument("--seconds", type=float, default=70)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--refusals", choices=["none", "required"], default="none")
    return parser.parse_args()


def write_scenario(options: argparse.Namespace, file: Path) -> None:
    scenario = json.loads((ROOT / "scenarios/one-relay.json").read_text())
    scenario.update(duration_s=options.seconds, seeds=[options.seed])
    scenario["sites"][0].update(max_viewers=options.viewers, egress_mbps=1_000_000)
    scenario["checks"]["refusals"] = options.refusals
    stream = scenario["stream"]
    stream["max_mbps"] = options.max_mbps
    if options.source_mbps:
        frame_bytes = round(options.source_mbps * 1e6 / 8 / stream["fps"])
        stream["kinds"]["steady"]["change_bytes"] = frame_bytes - stream["floor_bytes"]
        stream["phases"] = stream["phases"][:1]
    if options.dense:
        scenario["stream"] = json.loads((ROOT / f"scenarios/{options.dense}.json").read_text())["stream"]
        scenario["class_size"] = 10 * options.viewers
    planned = sum(cohort["count"] for cohort in scenario["cohorts"])
    for cohort in scenario["cohorts"]:
        cohort["count"] = count = max(1, cohort["count"] * options.viewers // planned)
        cohort["joins"] = [{"from_s": FIRST_JOIN_S, "to_s": FIRST_JOIN_S + options.join_seconds, "count": count}]
    file.write_text(json.dumps(scenario))


def find_relay(trial: "subprocess.Popen[bytes]") -> Path:
    while trial.poll() is None:
        time.sleep(1)
        children = subprocess.run(["pgrep", "-P", str(trial.pid), "-f", " relay "], capture_output=True, text=True)
        if children.stdout:
            return Path("/proc") / children.stdout.strip()
    sys.exit("the trial did not start")


def thread_seconds(relay: Path) -> dict[str, float]:
    return {task.name: sum(map(int, (task / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
            for task in (relay / "task").iterdir()}


def heap_kilobytes(relay: Path) -> int:
    return int((relay / "status").read_text().split("RssAnon:")[1].split()[0])


def watch_gauge(relay: Path, until: float) -> tuple[float, float]:
    """The relay's own measures: the mean share of time that its loop is busy, and the seats that its CPU can carry."""
    arguments = (relay / "cmdline").read_text().split("\0")
    url = f"http://{arguments[arguments.index('--admin-listen') + 1]}/metrics"
    busy, seats = [], []
    while time.monotonic() < until:
        with urlopen(url) as answer:
            gauges = dict(re.findall(r"^holdfast_relay_cpu_(\w+)\S* (\S+)$", answer.read().decode(), re.MULTILINE))
        busy.append(float(gauges["busy_ratio"]))
        seats.append(float(gauges["seats"]))
        time.sleep(0.2)
    return statistics.mean(busy), statistics.median(seats)


def run(options: argparse.Namespace, folder: Path) -> int:
    write_scenario(options, folder / "scenario.json")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-options.threads])
    viewer_time = ["--viewer-time=modelled"] if options.dense else []
    start = time.monotonic()
    with subprocess.Popen([options.program, "trial", folder / "scenario.json", "--report", folder / "report.json",
                           f"--relay-threads={options.threads}", *viewer_time], stdout=sys.stderr) as trial:
        relay = find_relay(trial)
        for task in (relay / "task").iterdir():
            os.sched_setaffinity(int(task.name), cores[-options.threads:])
        empty = heap_kilobytes(relay)
        time.sleep(start + FIRST_JOIN_S + options.join_seconds + SETTLING_S - time.monotonic())
        before = thread_seconds(relay)
        steady_from = time.monotonic()
        loop_busy, seats = watch_gauge(relay, start + options.seconds - 1)
        steady_s = time.monotonic() - steady_from
        busy = sorted((seconds - before[name]) / steady_s for name, seconds in thread_seconds(relay).items())
        full = heap_kilobytes(relay)
    report = json.loads((folder / "report.json").read_text())
    viewers, figures = report["viewers"]["admitted"], report["all"]
    failed = [name for name, count in report["violations"].items() if count]
    print(f"{viewers} viewers, {sum(busy):.2f} cores (busiest {busy[-1]:.2f}), {viewers / sum(busy):.0f} a core,",
          f"loop busy {loop_busy:.2f}, {seats:.0f} seats,",
          f"{report['relay_sent_bytes'] * 8e-9 / report['relay_cpu_s']:.2f} Gbit/s a core,",
          f"{(full - empty) / viewers:.0f} kB each, gap {figures['net_gap_ms']['max']:.0f} ms,",
          f"{figures['freezes']} freezes, delay p99 {figures['delay_ms']['p99']:.0f} ms,",
          f"fails: {' '.join(failed) or 'none'}")
    return trial.returncode


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        return run(parse_arguments(), Path(folder))


if __name__ == "__main__":
    sys.exit(main())
