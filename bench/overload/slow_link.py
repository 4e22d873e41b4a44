#!/usr/bin/env python3
"""Holds one of four real relays to a low rate with tc, and says what its viewers saw. It needs root.

Everything runs on the loopback of a network namespace of its own. The relay has 40 viewers when the limit begins, and
eight more ask it for a seat while the limit lasts.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
RELAYS = 4
HELD_FROM_S = 20
HELD_UNTIL_S = 60
SETTLING_S = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--mbps", type=float, default=25)
    parser.add_argument("--queue-ms", type=float, default=100)
    parser.add_argument("--link", default="campus", help="the viewers' class, from scenarios/lecture-small.json")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def write_scenario(options: argparse.Namespace, file: Path) -> None:
    def cohort(name: str, count: int, relays: list[int], from_s: int, to_s: int) -> dict[str, Any]:
        return {"name": name, "link": options.link, "count": count, "relays": relays, "zipf": 0,
                "joins": [{"from_s": from_s, "to_s": to_s, "count": count}]}

    scenario = json.loads((ROOT / "scenarios/lecture-small.json").read_text())
    scenario["stream"]["phases"] = [{"kind": "steady", "frames": 600}]
    scenario.update(duration_s=HELD_UNTIL_S + 1, seeds=[options.seed], events=[], checks={},
                    sites=[scenario["sites"][0] | {"relays": [0, RELAYS - 1]}],
                    cohorts=[cohort("held", 40, [0, 0], 3, 10), cohort("others", 24, [1, RELAYS - 1], 3, 10),
                             cohort("late", 8, [0, 0], HELD_FROM_S + SETTLING_S, HELD_UNTIL_S - 5)])
    file.write_text(json.dumps(scenario))


def hold(options: argparse.Namespace, relay: dict[str, Any]) -> None:
    commands = ["qdisc add dev lo root handle 1: htb",
                "class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500",
                f"qdisc add dev lo parent 1:2 tbf rate {options.mbps}mbit burst 16k latency {options.queue_ms}ms"]
    commands += [f"filter add dev lo parent 1: protocol ip u32 match ip sport {relay[port]} 0xffff flowid 1:2"
                 for port in ("viewer_port", "fleet_port")]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run(options: argparse.Namespace, folder: Path) -> None:
    with ExitStack() as stack:
        def start(*arguments: object) -> subprocess.Popen[str]:
            process = stack.enter_context(subprocess.Popen(
                [options.program, *map(str, arguments), "--records", folder / "records"],
                stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
            stack.callback(process.kill)
            return process

        def serve(*arguments: object) -> Any:
            output = start(*arguments, "--listen", "127.0.0.1:0").stdout
            assert output is not None
            return json.loads(output.readline())

        write_scenario(options, folder / "scenario.json")
        encoder = serve("encoder", "--scenario", folder / "scenario.json")
        relays = [serve("relay", "--id", number, "--encoder", f"127.0.0.1:{encoder['fleet_port']}")
                  for number in range(RELAYS)]
        start_at = time.time() + 1
        swarm = start("swarm", folder / "scenario.json", "--start-at", start_at, "--relay",
                      ",".join(f"127.0.0.1:{relay['viewer_port']}" for relay in relays))
        time.sleep(start_at + HELD_FROM_S - time.time())
        hold(options, relays[0])
        swarm.communicate()


def report(program: Path, records: Path) -> None:
    dump = subprocess.run([program, "dump", records, "--event", "displayed,admitted"],
                          capture_output=True, text=True, check=True).stdout
    events = [event for event in map(json.loads, dump.splitlines()) if "event" in event]
    shown: dict[str, list[float]] = defaultdict(list)
    for event in events:
        if event["event"] == "displayed":
            shown[event["viewer"]].append(event["t"])
    watching = [times for times in shown.values() if times[0] < HELD_FROM_S]
    settled = HELD_FROM_S + SETTLING_S

    def least_fps(begin: int, end: int) -> float:
        return round(min(sum(begin <= at < end for at in times) for times in watching) / (end - begin), 1)

    print(json.dumps({
        "least_fps": least_fps(settled, HELD_UNTIL_S),
        "least_fps_in_first_second": least_fps(settled, settled + 1),
        "least_fps_in_any_second": min(least_fps(at, at + 1) for at in range(settled, HELD_UNTIL_S)),
        "worst_gap_ms": round(1000 * max(after - before for times in watching
                                         for before, after in zip(times, times[1:]) if after > HELD_FROM_S)),
        "admitted_since": sum(event["event"] == "admitted" and event["node"] == "relay-0" and event["t"] > settled
                              for event in events),
        "load_average": round(os.getloadavg()[0])}))


def main() -> None:
    options = parse_arguments()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(prefix="holdfast-") as folder:
        run(options, Path(folder))
        report(options.program, Path(folder) / "records")


if __name__ == "__main__":
    main()
