#!/usr/bin/env python3
"""Plays the crowd scenarios in `sim`, and prints what their faults cost. journal/crowd.md explains the columns.

Each row sums up one scenario over the seeds: the worst seed's figure, or the mean where it says so.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

FOLDER = Path(__file__).resolve().parents[2] / "scenarios/crowd"
LONG_OUTAGE = "building-outage-12"
LIVE_S = 1.0
Json = dict[str, Any]


def load(name: str) -> Json:
    if name == LONG_OUTAGE:
        scenario = load("building-outage")
        scenario["events"][0]["for_s"] = 12
        return scenario | {"duration_s": scenario["duration_s"] + 9}
    return dict(json.loads((Path(name) if name.endswith(".json") else FOLDER / f"{name}.json").read_text()))


def events(program: str, records: Path, names: str, since: float) -> Iterator[Json]:
    with subprocess.Popen([program, "dump", records, "--event", names, "--from", str(since)],
                          stdout=subprocess.PIPE, text=True) as dump:
        yield from (event for event in map(json.loads, dump.stdout or ()) if "event" in event)


def seconds_until_live(program: str, records: Path, start: float, end: float) -> float:
    """From `end` until every viewer's picture stays under 1 s old."""
    captured: dict[tuple[str, int, int], float] = {}
    shown_at: dict[str, float] = {}
    stale_at = last_at = end
    for event in events(program, records, "captured,displayed", max(start - 5, 0)):
        last_at, frame = event["t"], (event["epoch"], event["term"], event["frame"])
        if event["event"] == "captured":
            captured[frame] = last_at - event["count"] / 1e6
            continue
        if last_at - min(captured.get(frame, 0), shown_at.get(event["viewer"], last_at)) > LIVE_S:
            stale_at = max(stale_at, last_at)
        shown_at[event["viewer"]] = last_at
    return (last_at if min(shown_at.values()) < last_at - LIVE_S else stale_at) - end


def play(program: str, name: str, seed: int, keep: Path | None) -> Json:
    scenario = load(name)
    faults = scenario["events"]
    start = min((fault["at_s"] for fault in faults), default=scenario["duration_s"] / 2)
    with tempfile.TemporaryDirectory(prefix="holdfast-") as scratch:
        folder = keep / f"{Path(name).stem}-{seed}" if keep else Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        file, records = folder / "scenario.json", folder / "records"
        file.write_text(json.dumps(scenario))
        run = subprocess.run([program, "sim", file, "--seed", str(seed), "--threads", "1", "--records", records,
                              "--report", folder / "report.json"], capture_output=True, text=True, check=False)
        if run.returncode not in (0, 1):
            raise RuntimeError(f"{name} on seed {seed}: {run.stderr}")
        report = json.loads((folder / "report.json").read_text())
        watching: set[str] = set()
        after: Counter[str] = Counter()
        for event in events(program, records, "admitted,opened,led", 0):
            if event["t"] < start:
                watching.add(event.get("viewer", ""))
            elif event.get("viewer", "") in watching:
                after[event["event"]] += 1
        ends = [fault["at_s"] + fault["for_s"] for fault in faults if fault["kind"] == "outage"]
        live = seconds_until_live(program, records, start, max(ends)) if ends else None
    figures, viewers = report["all"], report["viewers"]["asked"]
    return {"name": Path(name).stem, "seed": seed, "gap": figures["raw_gap_ms"]["max"],
            "over": 100 * figures["share_raw_over_250ms"], "freezes": figures["freezes"],
            "rejoin": (figures["rejoin_ms"]["max"] or 0) / 1000, "live": live, "bytes": figures["bytes_ratio"],
            "seats": 100 * after["admitted"] / viewers / max(len({fault["at_s"] for fault in faults}), 1),
            "handshakes": after["opened"] / viewers, "leads": after["led"],
            "broken": {rule: count for rule, count in report["rules"].items() if count}}


def row(name: str, runs: list[Json]) -> str:
    def worst(key: str, digits: int = 0) -> str:
        return "" if runs[0][key] is None else f"{max(run[key] for run in runs):.{digits}f}"

    def mean(key: str, digits: int) -> str:
        return f"{statistics.mean(run[key] for run in runs):.{digits}f}"

    broken: Counter[str] = Counter()
    for run in runs:
        broken.update(run["broken"])
    cells = [name, f"{sum(not run['broken'] for run in runs)}/{len(runs)}", worst("gap"), worst("over", 1),
             mean("freezes", 0), worst("rejoin", 1), worst("live", 1), worst("seats", 1), worst("handshakes", 2),
             worst("leads"), mean("bytes", 2), ", ".join(f"{rule} {count}" for rule, count in broken.items())]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of holdfast")
    parser.add_argument("first_seed", type=int)
    parser.add_argument("runs", type=int, help="for each scenario")
    parser.add_argument("names", nargs="*", help="of scenarios/crowd, or paths; all by default")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--keep", type=Path, help="a folder for the records and reports")
    options = parser.parse_args()
    names = options.names or sorted([LONG_OUTAGE, *(file.stem for file in FOLDER.glob("*.json"))])
    print("| scenario | hold | gap, ms | over 250, % | freezes, mean | rejoin, s | live, s | seats a fault, % "
          "| handshakes a viewer | new leaders | bytes ratio, mean | broken |\n" + "|---" * 12 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = defaultdict(list)
        for name in names:
            for seed in range(options.first_seed, options.first_seed + options.runs):
                runs[name].append(pool.submit(play, options.program, name, seed, options.keep))
        for name in names:
            print(row(Path(name).stem, [run.result() for run in runs[name]]), flush=True)


if __name__ == "__main__":
    main()
