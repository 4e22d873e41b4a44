#!/usr/bin/env python3
"""Judges the records of a run by the ten checks, sharing nothing with src/check.

Exits 0 if all hold, 1 if any fails and 2 on bad input.
"""

import argparse
import gc
import sys
from collections import defaultdict
from itertools import chain
from pathlib import Path

import frame_checks
import member_checks
from run_record import Finding, Run, load
from timing_checks import timing
from watches import covered_watches


def judge(run: Run) -> dict[str, list[Finding]]:
    watches = covered_watches(run)
    declarations = member_checks.declarations_of(run)
    clauses = defaultdict(list)
    for finding in chain(
        frame_checks.references(run), frame_checks.checksums(run), member_checks.common(run, declarations),
        member_checks.stragglers(run, declarations), member_checks.rejoins(run, declarations),
        member_checks.omissions(declarations, watches), timing(run, watches), frame_checks.key_frames(run),
        frame_checks.merging(run),
    ):
        clauses[finding.clause].append(finding)
    return clauses


def run_from_arguments(description: str | None) -> Run:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("records", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/holdfast")
    arguments = parser.parse_args()
    gc.disable()  # Millions of events, and no cycles.
    try:
        return load(arguments.program, arguments.records, arguments.scenario)
    except (OSError, ValueError) as error:
        parser.error(str(error))


def main() -> int:
    run = run_from_arguments(__doc__)
    clauses = judge(run)
    print(f"{len(run.profiles)} lives, {len(run.named('sent'))} sends, {len(run.named('displayed'))} "
          f"pictures, {len(run.named('common_declared'))} declarations, {len(run.keys)} keys")
    for clause, findings in sorted(clauses.items()):
        findings.sort()
        seconds = sorted({int(finding.at // 1000) for finding in findings})
        print(f"{clause}: {len(findings)}, in seconds {seconds}")
        for finding in findings[::-(-len(findings) // 4)]:
            print(f"  {finding.at / 1000:.3f} s  {finding.text}")
    print("FAIL" if clauses else "all ten checks hold")
    return 1 if clauses else 0


if __name__ == "__main__":
    sys.exit(main())
