#!/usr/bin/env python3
"""Judges a run's records by the promises, and shares no code with `holdfast check`. Exits 1 if one is broken."""

import argparse
import gc
import json
import sys
from pathlib import Path

import chain_checks
import fleet_checks
import member_checks
import picture_checks
import progress_checks
import seat_checks
import sound
from figures import measure, worst_cases
from records import MS, Records, read
from run import Run
from verdict import Verdict


def judge(run: Run) -> Verdict:
    verdict = Verdict()
    for checks in (chain_checks, member_checks, picture_checks, progress_checks, seat_checks, fleet_checks, sound):
        checks.check(run, verdict)
    return verdict


def load(description: str | None) -> tuple[Records, argparse.Namespace]:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("records", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "build/holdfast")
    parser.add_argument("--clock-error-ms", type=int, default=0, help="the most that two hosts' clocks differ")
    parser.add_argument("--examples", type=int, default=3, help="how many violations of each rule to print")
    arguments = parser.parse_args()
    gc.disable()  # It would walk millions of events again and again.
    try:
        return read(arguments.records, arguments.program), arguments
    except (OSError, ValueError) as error:
        parser.error(str(error))


def main() -> int:
    records, arguments = load(__doc__)
    run = Run(records, arguments.clock_error_ms * MS)
    verdict = judge(run)
    print(f"{run.setting['scenario']}, seed {run.setting['seed']}: {len(records.events)} events")
    print(verdict.text(arguments.examples))
    print(*worst_cases(run, arguments.examples), sep="\n")
    print(json.dumps(measure(run)))
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
