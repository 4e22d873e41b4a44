#!/usr/bin/env python3
"""Offers a relay on one core more than it can carry, and judges the run.

The viewers are those of scenarios/one-relay.json, in the same mix, and all ask the first relay. The swarm runs on
the other cores. The relays have default settings, but for an egress that loopback does not limit.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
VIEWERS_PER_SWARM = 3000
STORM_S = (35, 40)
TROUBLE_S = 30
SETTLING_S = 10
TIMELINE_STEP_S = 5
SAMPLES_PER_S = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--viewers", type=int, default=3000)
    parser.add_argument("--join", type=float, nargs=2, default=[3, 13], metavar=("FROM_S", "TO_S"))
    parser.add_argument("--storm", type=int, default=0, help="so many more viewers ask between 35 and 40 s")
    parser.add_argument("--retry-ms", type=float, default=3000, help="a refused viewer's mean wait")
    parser.add_argument("--steady", type=float, nargs=2, metavar=("BEFORE", "AFTER"),
                        help=f"in place of the lecture, a screen that changes so many times 5,850 bytes a frame, "
                             f"before and after {TROUBLE_S} s; 4 is the default cap")
    parser.add_argument("--neighbours", type=int, default=0,
                        help=f"busy processes that join the first relay's core at {TROUBLE_S} s")
    parser.add_argument("--relays", type=int, default=1, help="each on a core of its own")
    parser.add_argument("--relay-flag", action="append", default=[], help="such as --relay-flag=--max-viewers=1500")
    parser.add_argument("--default-egress", action="store_true", help="for a run in which tc limits loopback")
    parser.add_argument("--max-mbps", type=float, default=8, help="the stream's cap")
    parser.add_argument("--seconds", type=float, default=70)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--refusals", choices=["required", "none"], help="what the checker demands")
    parser.add_argument("--keep", type=Path, help="a new folder for the records, the logs and the report")
    return parser.parse_args()


def write_scenario(options: argparse.Namespace, file: Path) -> None:
    scenario = json.loads((ROOT / "scenarios/one-relay.json").read_text())
    scenario.update(name="overload", duration_s=options.seconds, seeds=[options.seed])
    scenario["sites"][0].update(relays=[0, options.relays - 1], max_viewers=options.viewers + options.storm,
                                egress_mbps=1_000_000)
    scenario["checks"] = {"refusals": options.refusals} if options.refusals else {}
    stream = scenario["stream"]
    stream.pop("max_mbps", None)
    if options.steady:
        steady = stream["kinds"]["steady"]
        stream["kinds"] = {name: steady | {"change_bytes": steady["change_bytes"] * scale}
                           for name, scale in zip(["before", "after"], options.steady)}
        stream["phases"] = [{"kind": "before", "frames": TROUBLE_S * stream["fps"]},
                            {"kind": "after", "frames": 1_000_000}]
    planned = sum(cohort["count"] for cohort in scenario["cohorts"])
    waves = [(options.join, options.viewers), (STORM_S, options.storm)]
    for cohort in scenario["cohorts"]:
        cohort["joins"] = [{"from_s": span[0], "to_s": span[1], "count": cohort["count"] * size // planned}
                           for span, size in waves if size]
        cohort["count"] = sum(wave["count"] for wave in cohort["joins"])
        cohort["retry_ms"] = [options.retry_ms * 2 / 3, options.retry_ms * 4 / 3]
    file.write_text(json.dumps(scenario))


def start(stack: ExitStack, cores: set[int], log: Path, command: list[Any]) -> "subprocess.Popen[str]":
    process = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True,
                               stderr=stack.enter_context(log.open("w")),
                               preexec_fn=lambda: os.sched_setaffinity(0, cores))
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def address(server: "subprocess.Popen[str]", port_name: str) -> str:
    assert server.stdout
    return f"127.0.0.1:{json.loads(server.stdout.readline())[port_name]}"


def print_timeline(log: Path) -> None:
    samples = [line for line in map(json.loads, log.read_text().splitlines()) if line["event"] == "cpu"]
    shown = samples[::TIMELINE_STEP_S * SAMPLES_PER_S]
    for field in ("viewers", "seats", "busy", "deepest_level"):
        print(f"{log.stem} {field:>13}:", *(f"{round(sample.get(field, 0), 2):>5}" for sample in shown))


def print_aftermath(options: argparse.Namespace, folder: Path) -> None:
    """What viewers saw once the relays had had time to react, which the report mixes with the calm before."""
    begin, end = TROUBLE_S + SETTLING_S, options.seconds - 1
    dump = subprocess.run([options.program, "dump", folder, "--event=captured,displayed", f"--from={begin - 3}",
                           f"--to={end}"], capture_output=True, text=True, check=True)
    captured_at: dict[int, float] = {}
    delays: list[float] = []
    shown: Counter[str] = Counter()
    for line in map(json.loads, dump.stdout.splitlines()):
        if line.get("event") == "captured":
            captured_at[line["frame"]] = line["t"]
        elif line.get("event") == "displayed" and line["t"] >= begin:
            delays.append(line["t"] - captured_at.get(line["frame"], begin - 3))
            shown[line["viewer"]] += 1
    if delays:
        percentiles = statistics.quantiles(delays, n=100)
        print(f"From {begin} s: {statistics.median(shown.values()) / (end - begin):.1f} frames a second at the "
              f"median, and delays of {1000 * percentiles[49]:.0f} ms (p50) and {1000 * percentiles[98]:.0f} ms (p99)")


def run(options: argparse.Namespace, folder: Path) -> int:
    scenario = folder / "scenario.json"
    write_scenario(options, scenario)
    relay_cores = sorted(os.sched_getaffinity(0))[-options.relays:]
    others = os.sched_getaffinity(0) - set(relay_cores)
    records = ["--records", folder]
    egress = [] if options.default_egress else ["--egress-mbps=1000000"]
    with ExitStack() as stack:
        encoder = start(stack, others, folder / "encoder.log",
                        [options.program, "encoder", "--listen=127.0.0.1:0", "--scenario", scenario,
                         f"--max-mbps={options.max_mbps}", *records])
        relay = [options.program, "relay", "--listen=127.0.0.1:0", *egress, "--log-level=debug",
                 "--encoder", address(encoder, "fleet_port"), *options.relay_flag, *records]
        swarm = [options.program, "swarm", scenario, "--start-at", time.time() + 1, *records]
        for index, core in enumerate(relay_cores):
            server = start(stack, {core}, folder / f"relay-{index}.log", [*relay, f"--id={index}"])
            swarm += ["--relay", address(server, "viewer_port")]
        for _ in range(options.neighbours):
            start(stack, {relay_cores[0]}, folder / "neighbour.log",
                  [sys.executable, "-c", f"import time\ntime.sleep({TROUBLE_S + 1})\nwhile True: pass"])
        shares = math.ceil((options.viewers + options.storm) / VIEWERS_PER_SWARM)
        swarms = [start(stack, others, folder / f"swarm-{share}.log", [*swarm, f"--share={share}/{shares}"])
                  for share in range(1, shares + 1)]
        if any([each.wait() for each in swarms]):
            sys.exit((folder / "swarm-1.log").read_text())
    print(f"Each {TIMELINE_STEP_S} s:")
    for index in range(options.relays):
        print_timeline(folder / f"relay-{index}.log")
    print_aftermath(options, folder)
    sys.stdout.flush()
    return subprocess.call([options.program, "check", folder, "--report", folder / "report.json"])


def main() -> int:
    options = parse_arguments()
    if options.keep:
        options.keep.mkdir()
        return run(options, options.keep)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        return run(options, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
