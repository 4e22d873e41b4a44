#!/usr/bin/env python3
"""Judges a run of play.py by the promises and the manual. Exits 1 if one is broken."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import access_rules
import frame_rules
import recording_rules
import timetable_rules
import watching_rules
from borrowed import ROOT, Verdict
from classes import STREAMS
from hearing import Hearing
from record import Record


def judge(record: Record) -> Verdict:
    hearing = Hearing(record)
    for rules in (timetable_rules, access_rules, watching_rules, recording_rules):
        rules.check(hearing, record)
    return hearing.verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--examples", type=int, default=3, help="how many violations of each rule to print")
    options = parser.parse_args()
    record = Record(options.folder)
    lectures = record.all("start")[0]["lectures"]
    with ProcessPoolExecutor(len(lectures)) as pool:
        of_frames = pool.map(partial(frame_rules.check, options.folder, options.program), lectures, STREAMS)
        verdict = judge(record)
        for each in of_frames:
            verdict.judged += each.judged
            for rule, cases in each.broken.items():
                verdict.broken[rule] += cases
    print(verdict.text(options.examples, sorted({rule.partition(".")[0] for rule in verdict.judged})))
    print(f"{verdict.judged.total()} cases, {len(record.all('fault'))} faults, {len(record.all('stall'))} stalls")
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
