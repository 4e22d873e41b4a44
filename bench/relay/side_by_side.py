#!/usr/bin/env python3
"""Compares what a viewer costs the relays of several builds, in cut-down trials that run at the same time.

A busy host changes the cost by a third from one minute to the next, so only the ratio to the first build means much.
The time in which viewers join is left out. The counts hardly depend on the host.
"""

import argparse
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from viewer_cost import slides

ROOT = Path(__file__).resolve().parents[2]
LAST_JOIN_S = 3
PHASES_SHORTENED_BY = 3
# A batch of packets that crosses the kernel as one counts once.
EVENTS = {"system calls": "raw_syscalls:sys_enter", "sends": "net:net_dev_queue",
          "receives": "sock:sock_recv_length"}


class Cost(NamedTuple):
    microseconds: float
    counts: dict[str, float]
    report: dict[str, Any]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, help="the holdfast of each build")
    parser.add_argument("--relays", type=int, default=1, help="one plays one-relay.json, and more play lecture.json")
    parser.add_argument("--viewers", type=int, default=300)
    parser.add_argument("--lectures", type=int, default=0,
                        help="in place of viewers: so many empty lectures, each with sound and two encoders")
    parser.add_argument("--sound", action="store_true")
    parser.add_argument("--slides", action="store_true", help="a stream with a real lecture's sizes, and sound")
    parser.add_argument("--count", action="store_true", help="system calls and packets too, with perf")
    parser.add_argument("--seconds", type=float, default=25)
    parser.add_argument("--settled", type=float, default=7,
                        help="when to begin. A standby tries its link until the stream has had its peak, at about 30 s")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--flag", action="append", default=[], help="for each trial")
    parser.add_argument("--perf", type=Path, help="where to put a profile of the last build's relays")
    return parser.parse_args()


def cut_down_scenario(options: argparse.Namespace) -> str:
    name = "lecture.json" if options.relays > 1 else "one-relay.json"
    scenario = json.loads((ROOT / "scenarios" / name).read_text())
    scenario.update(duration_s=options.seconds, events=[], checks={"key_free_s": [], "refusals": "none"})
    stream = scenario["stream"]
    stream["sound"] = options.sound
    stream["phases"] = [{**phase, "frames": max(1, phase["frames"] // PHASES_SHORTENED_BY)}
                        for at, phase in enumerate(stream["phases"]) if phase["kind"] != "flip" or at == 1]
    if options.slides:
        stream.update(slides())
    sites = scenario["sites"]
    for site in sites:
        site.update(max_viewers=max(site["max_viewers"], options.viewers // options.relays))
    for at, site in enumerate(sites):
        site["relays"] = [options.relays * at // len(sites), options.relays * (at + 1) // len(sites) - 1]
    planned = sum(cohort["count"] for cohort in scenario["cohorts"])
    for cohort in scenario["cohorts"]:
        count = max(1, cohort["count"] * options.viewers // planned)
        cohort.update(count=count, relays=[0, options.relays - 1],
                      joins=[{"from_s": 1, "to_s": LAST_JOIN_S, "count": count}])
    if options.lectures:
        empty_out(scenario, options.lectures)
    return json.dumps(scenario)


def empty_out(scenario: dict[str, Any], lectures: int) -> None:
    """A scenario needs a viewer, who comes when the measurement is over."""
    scenario["stream"]["sound"] = True
    scenario.update(encoders=2, lectures=[{"name": f"c{at}", "first_frame": 61 * at} for at in range(lectures)])
    last_moment = scenario["duration_s"] - 0.5
    scenario["cohorts"] = [scenario["cohorts"][0] | {
        "lecture": "c0", "count": 1, "joins": [{"from_s": last_moment, "to_s": last_moment, "count": 1}]}]


def count_events(relays: list[str], seconds: float) -> dict[str, float]:
    said = subprocess.run(["perf", "stat", "-x,", *(word for each in EVENTS.values() for word in ("-e", each)),
                           "--filter", "ret > 0", "-p", ",".join(relays), "--",
                           "sleep", str(seconds)], text=True, capture_output=True, check=True).stderr
    return {name: int(line.split(",")[0]) / seconds for name, line in zip(EVENTS, said.splitlines())}


def scheduled(relays: list[str]) -> tuple[float, int]:
    """The microseconds that the relays have run for, and how often they have been given a core."""
    rows = [(task / "schedstat").read_text().split() for pid in relays for task in Path("/proc", pid, "task").iterdir()]
    return sum(int(row[0]) for row in rows) / 1000, sum(int(row[2]) for row in rows)


def measure(options: argparse.Namespace, program: Path, seed: int) -> Cost:
    with tempfile.TemporaryDirectory() as folder:
        scenario, report_file = Path(folder, "scenario.json"), Path(folder, "report.json")
        scenario.write_text(cut_down_scenario(options))
        with subprocess.Popen([program, "trial", scenario, f"--seed={seed}", "--report", report_file, *options.flag],
                              text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as trial:
            assert trial.stdout is not None
            if "are up" not in (line := trial.stdout.readline()):
                raise SystemExit(line)
            end = time.monotonic() + options.seconds - 2
            time.sleep(options.settled)
            relays = subprocess.check_output(["pgrep", "-P", str(trial.pid), "-f", " relay "], text=True).split()
            span = end - time.monotonic()
            before, since = scheduled(relays), time.monotonic()
            if options.perf and program is options.programs[-1]:
                subprocess.run(["perf", "record", "-qNg", "-F2999", "-o", options.perf, "-p", ",".join(relays),
                                "sleep", str(span - 2)], check=True)
            counts = count_events(relays, span - 0.2) if options.count else {}
            time.sleep(max(0, since + span - time.monotonic()))
            after, span = scheduled(relays), time.monotonic() - since
            trial.communicate()
        report = json.loads(report_file.read_text())
    served = options.lectures * len(relays) or report["viewers"]["admitted"]
    counts["wake-ups"] = (after[1] - before[1]) / span
    return Cost((after[0] - before[0]) / span / served, {name: each / len(relays) for name, each in counts.items()},
                report)


def smoothness(report: dict[str, Any]) -> str:
    figures = report["all"]
    return (f"gap {figures['net_gap_ms']['max']:.0f} ms, {figures['freezes']} freezes, "
            f"delay p99 {figures['delay_ms']['p99']:.0f} ms, uneven {figures['uneven_share']:.2%}, "
            f"join p50 {figures['join_ms']['p50']:.0f} ms, bytes {figures['bytes_ratio']:.3f}, "
            f"holes {figures['sound']['holes_per_min']}, {report['viewers']['refused']} refused")


def main() -> None:
    options = parse_arguments()
    for seed in options.seeds:
        with ThreadPoolExecutor(len(options.programs)) as pool:
            costs = [job.result() for job in [pool.submit(measure, options, each, seed) for each in options.programs]]
        for program, cost in zip(options.programs, costs):
            failed = [name for name, count in cost.report["violations"].items() if count]
            counts = ", ".join(f"{each:.0f} {name}" for name, each in cost.counts.items())
            print(f"{program}: {cost.microseconds:.0f} µs a {'lecture' if options.lectures else 'viewer'}-second",
                  f"({cost.microseconds / costs[0].microseconds:.3f}),",
                  f"with the joins {cost.report['relay_cpu_s'] / costs[0].report['relay_cpu_s']:.3f};",
                  f"a relay's second has {counts};", "" if options.lectures else f"{smoothness(cost.report)};",
                  f"fails: {' '.join(failed) or 'none'}", flush=True)


if __name__ == "__main__":
    main()
