#!/usr/bin/env python3
"""Measures how a relay scales with its threads: trials of scenarios/one-relay.json, all at the same moment.

Simulated viewers cost several times what their relay does. With --share each thread runs for only that part of the
time, and more viewers should ask than fit. Without it, raise --max-mbps until the viewers wake every thread.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from relay_cost import FIRST_JOIN_S, ROOT, SETTLING_S, find_relay, thread_seconds, write_scenario


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", type=int, nargs="+", help="of threads")
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--asking", type=int, default=200, help="viewers for each thread")
    parser.add_argument("--share", type=float, help="of a core, for each thread")
    parser.add_argument("--max-mbps", type=float, default=3.2)
    parser.add_argument("--join-seconds", type=float, default=15)
    parser.add_argument("--seconds", type=float, default=45)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def measure(options: argparse.Namespace, threads: int, folder: Path) -> str:
    file, report_file = folder / f"{threads}.json", folder / f"{threads}-report.json"
    write_scenario(argparse.Namespace(**vars(options), viewers=options.asking * threads, source_mbps=None, dense=None,
                                      refusals="required" if options.share else "none"), file)
    scenario = json.loads(file.read_text())
    scenario["sites"][0] |= {"threads": threads} | ({"cores": options.share} if options.share else {})
    file.write_text(json.dumps(scenario))
    start = time.monotonic()
    with subprocess.Popen([options.program, "trial", file, "--report", report_file], stdout=sys.stderr) as trial:
        relay = find_relay(trial)
        time.sleep(start + FIRST_JOIN_S + options.join_seconds + SETTLING_S - time.monotonic())
        before = thread_seconds(relay)
        steady_s = start + options.seconds - 1 - time.monotonic()
        time.sleep(steady_s)
        busy = sorted((seconds - before.get(name, 0)) / steady_s for name, seconds in thread_seconds(relay).items())
    report = json.loads(report_file.read_text())
    viewers, figures = report["viewers"]["admitted"], report["all"]
    failed = " ".join(name for name, count in report["violations"].items() if count)
    return (f"{threads} threads: {viewers} viewers, {sum(busy):.3f} cores "
            f"(each {busy[-threads]:.3f} to {busy[-1]:.3f}), "
            f"{viewers / busy[-1]:.0f} viewers for a full busiest thread, {figures['freezes']} freezes, "
            f"delay p99 {figures['delay_ms']['p99']:.0f} ms, fails: {failed or 'none'}")


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(options.counts)) as pool:
        print(*pool.map(lambda threads: measure(options, threads, Path(folder)), options.counts), sep="\n")


if __name__ == "__main__":
    main()
