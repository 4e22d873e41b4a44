#!/usr/bin/env python3
"""Prints the simulated tables of docs/performance.md and journal/figures-of-0.7.0.md.

With --before, an older build's figures follow in brackets.
"""

import argparse
import hashlib
import json
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
Report = dict[str, Any]


class Case(NamedTuple):
    scenario: str
    link: str = "all"
    label: str = "all"
    without_cohort: str | None = None
    one_viewer_in: int = 1
    has_sound: bool = False
    playout_ms: int | None = None


class Column(NamedTuple):
    title: str
    path: str
    worst: Callable[[list[float]], float] = max
    style: str = ",.0f"
    is_of_worst_link: bool = False


class Table(NamedTuple):
    cases: Sequence[Case]
    columns: Sequence[Column]
    seeds: Sequence[int] = (201, 202, 203)
    label_title: str = "viewers"
    is_compared: bool = True


GAP = Column("worst gap, ms", "net_gap_ms.max")
FREEZES = Column("freezes", "freezes")
DELAY = Column("delay p50, ms", "delay_ms.p50")
AGE = Column("age p99, ms", "age_ms.p99")
FPS = Column("lowest fps", "fps_min", min, ".1f")
BYTES = Column("bytes", "bytes_ratio", max, ".2f")
JOIN = Column("first picture p99, ms", "join_ms.p99")
RAW_GAP = Column("worst raw gap, ms", "raw_gap_ms.max")
RAW_SHARE = Column("viewers with a raw gap over 150 ms", "share_raw_over_150ms", max, ".2%")
UNEVEN = Column("uneven", "uneven_share", max, ".1%")
HOLES = Column("holes a minute", "sound.holes_per_min", max, ".3f")
LINK_HOLES = Column("the same on the worst link", "sound.holes_per_min", max, ".2f", is_of_worst_link=True)
SKEW = Column("skew p99, ms", "sound.skew_ms.p99")
RECOVERY = Column("worst gap under check 5, ms", "recovery_gap_ms.max")
FAILOVERS = [Column(f"gap at a relay's death {rank}, ms", f"failover_ms.{rank}") for rank in ("p50", "p99")]

LINKS = [
    Case("shared-radios", "roomy", "32 viewers on 250 Mbit/s, with scans"),
    Case("shared-radios", "tight", "32 on 130 Mbit/s"),
    Case("shared-radios", "starved", "*32 on 50 Mbit/s*"),
    Case("shared-lecture", "x", "30 on 100 Mbit/s"),
    Case("cases/crowded-radio", "x", "*30 on 100 Mbit/s, in a film that needs 180*"),
    Case("thin-links", "policed", "a policer at 8-15 Mbit/s"),
    Case("thin-links", "dsl", "5-8 Mbit/s"),
    Case("thin-links", "thin", "*1-2 Mbit/s*"),
    Case("thin-links", "hopeless", "*0.15-0.3 Mbit/s*"),
    Case("bufferbloat", "deep", "a queue of 2 s"),
    Case("bufferbloat", "mobile", "mobile, with holds of up to 500 ms"),
    Case("dips", "all", "the lecture's links, dipping to 0.3-5 Mbit/s or bloating"),
    Case("satellite", "overseas", "170-240 ms, up to 6% loss"),
    Case("satellite", "geostationary", "*geostationary*"),
    Case("lossy-encoder", "all", "the encoder 50 ms away, at 3% loss"),
    Case("heavy-content", "all", "fast scrolling, film, several flips a second"),
]
LECTURE_LINKS = ["wired", "campus", "campus_weak", "home", "home_weak", "far", "all"]
TCP_LOSSES = [0.5, 1, 2, 4, 8]
PLAYOUTS_MS = [64, 120, 160, 200, 240, 300, 400]
TABLES = {
    "lecture": Table(
        [Case("lecture", link, link) for link in LECTURE_LINKS],
        [GAP, FREEZES, UNEVEN, DELAY, AGE, FPS, BYTES, JOIN],
        seeds=(201, 202),
    ),
    "playout": Table(
        [
            Case(scenario, label=str(ms), one_viewer_in=one_in, has_sound=True, playout_ms=ms)
            for scenario, one_in in (("lecture-fifth", 1), ("rough-day", 5))
            for ms in PLAYOUTS_MS
        ],
        [DELAY, GAP, RAW_GAP, FREEZES, UNEVEN, HOLES, LINK_HOLES, SKEW],
        seeds=(201,),
        label_title="`playout_ms`",
        is_compared=False,
    ),
    "rough": Table(
        [Case("rough-day"), Case("rough-tree"), Case("quarrybend"), Case("cases/sick-relay")],
        [RAW_GAP, RAW_SHARE, FREEZES, AGE, FPS, BYTES],
        seeds=(201, 202),
    ),
    "faults": Table(
        [Case("faults"), Case("full-house"), Case("long-lecture")],
        [RECOVERY, *FAILOVERS, RAW_GAP, FREEZES],
        seeds=(201,),
    ),
    "links": Table(LINKS, [GAP, FREEZES, DELAY, AGE, FPS]),
    "far-viewer": Table(
        [
            Case("cases/one-far-viewer", "campus", "the others, without the far viewer", without_cohort="distant"),
            Case("cases/one-far-viewer", "campus", "the others, with it"),
            Case("cases/one-far-viewer", "distant", "*the far viewer*"),
        ],
        [GAP, Column("mean fps", "fps_mean", min, ".1f"), DELAY, BYTES],
    ),
    "websocket": Table(
        [Case("websocket", f"tcp_{ms}ms_{pct}pct", f"{ms} ms, {pct}%") for ms in (20, 100) for pct in TCP_LOSSES],
        [GAP, FREEZES, DELAY, FPS, JOIN],
    ),
}


class Run(NamedTuple):
    program: Path
    scenario: str
    seed: int


def scenario_text(case: Case) -> str:
    scenario = json.loads((ROOT / "scenarios" / f"{case.scenario}.json").read_text())
    scenario["cohorts"] = [cohort for cohort in scenario["cohorts"] if cohort["name"] != case.without_cohort]
    if case.one_viewer_in > 1:
        for cohort in scenario["cohorts"]:
            for wave in cohort["joins"]:
                wave["count"] //= case.one_viewer_in
            cohort["count"] = sum(wave["count"] for wave in cohort["joins"])
    if case.has_sound:
        scenario["stream"]["sound"] = True
    if case.playout_ms is not None:
        scenario["stream"]["playout_ms"] = case.playout_ms
    return json.dumps(scenario)


def call(*command: object) -> None:
    """Exit status 1 is a failed check, which the report holds."""
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode not in (0, 1):
        raise SystemExit(f"{done.args} ended with {done.returncode}: {done.stderr}")


def simulate(run: Run, judge: Path, reports: Path) -> Report:
    """One checker judges both builds, so that their figures mean the same."""
    inputs = run.program.read_bytes() + judge.read_bytes() + run.scenario.encode()
    report = reports / f"{json.loads(run.scenario)['name']}-{run.seed}-{hashlib.sha256(inputs).hexdigest()[:12]}.json"
    if not report.exists():
        with tempfile.TemporaryDirectory() as folder:
            scenario, records = Path(folder, "scenario.json"), Path(folder, "records")
            scenario.write_text(run.scenario)
            sim = [run.program, "sim", scenario, "--seed", run.seed, "--threads", 1]
            if run.program == judge:
                call(*sim, "--report", report)
            else:
                call(*sim, "--records", records)
                call(judge, "check", records, "--report", report)
    return dict(json.loads(report.read_text()))


def worst_of(reports: Sequence[Report], link: str, column: Column) -> str:
    values = []
    for report in reports:
        groups = {"all": report["all"], **report["links"]}
        for value in groups.values() if column.is_of_worst_link else [groups[link]]:
            for name in column.path.split("."):
                value = value[name]
            if value is not None:
                values.append(value)
    return format(column.worst(values), column.style) if values else "-"


def print_row(cells: Iterable[str]) -> None:
    print("| " + " | ".join(cells) + " |")


def print_table(table: Table, runs: dict[Case, list[list[Run]]], reports: dict[Run, Report]) -> None:
    names: dict[str, Callable[[Case], str]] = {
        "scenario": lambda case: f"`{case.scenario}`",
        table.label_title: lambda case: case.label,
    }
    # A heading that is the same in every row is left out.
    headings = {title: of for title, of in names.items() if len({of(case) for case in runs}) > 1}
    print_row([*headings, *(column.title for column in table.columns)])
    print("|---" * (len(headings) + len(table.columns)) + "|")
    for case, builds in runs.items():
        cells = []
        for column in table.columns:
            now, *before = (worst_of([reports[run] for run in build], case.link, column) for build in builds)
            cells.append(now + "".join(f" ({figure})" for figure in before))
        print_row([*(of(case) for of in headings.values()), *cells])
    print()
    for run, report in reports.items():
        if failed := {rule: count for rule, count in report["rules"].items() if count}:
            print(f"{run.program} fails {report['scenario']}, seed {run.seed}: {failed}")
    print(flush=True)


def measure(table: Table, args: argparse.Namespace) -> None:
    programs = [args.holdfast, args.before] if args.before and table.is_compared else [args.holdfast]
    runs = {
        case: [[Run(program, scenario_text(case), seed) for seed in args.seeds or table.seeds] for program in programs]
        for case in table.cases
    }
    distinct = dict.fromkeys(run for builds in runs.values() for build in builds for run in build)
    with ThreadPoolExecutor(args.jobs) as pool:
        reports = dict(zip(distinct, pool.map(lambda run: simulate(run, args.holdfast, args.reports), distinct)))
    print_table(table, runs, reports)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=list(TABLES))
    parser.add_argument("--holdfast", type=Path, default=ROOT / "build/holdfast-lab")
    parser.add_argument("--before", type=Path, help="an older holdfast to compare with")
    parser.add_argument("--seeds", nargs="+", type=int, help="in place of each table's own")
    parser.add_argument("--jobs", type=int, default=4, help="runs at once, of one thread each")
    parser.add_argument("--reports", type=Path, default=ROOT / "build/figures", help="kept, and reused if unchanged")
    args = parser.parse_args()
    for name in args.tables:
        measure(TABLES[name], args)


if __name__ == "__main__":
    main()
