#!/usr/bin/env python3
"""Judges a run of play.py by the promises and the manual. Exits 1 if one is broken."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import access_rules
import forum_rules
import frame_rules
import recording_rules
import room_rules
import timetable_rules
import watching_rules
from borrowed import ROOT, Verdict
from classes import STREAMS
from hearing import Hearing
from record import Record

# A machine that is too busy breaks these by itself. They fail the run all the same.
OF_TIMING = ("common.age", "join.", "membership.counted", "membership.member", "no_hiding.", "operator.status",
             "page.masked", "page.presenter_live", "page.returns", "recovery.", "return.", "rooms.turn",
             "takeover.sound", "timetable.answers", "viewers.")


def judge(record: Record) -> Verdict:
    hearing = Hearing(record)
    of_long_lectures = (access_rules, watching_rules, recording_rules) if record.all("start")[0]["lectures"] else ()
    for rules in (timetable_rules, room_rules, forum_rules, *of_long_lectures):
        rules.check(hearing, record)
    return hearing.verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--examples", type=int, default=3, help="how many violations of each rule to print")
    parser.add_argument("--clients-only", action="store_true", help="skip the slow rules that read servers' records")
    options = parser.parse_args()
    record = Record(options.folder)
    lectures = record.all("start")[0]["lectures"]
    with ProcessPoolExecutor(len(STREAMS)) as pool:
        of_frames = pool.map(partial(frame_rules.check, options.folder, options.program), lectures,
                             () if options.clients_only else STREAMS)
        verdict = judge(record)
        for each in of_frames:
            verdict.judged += each.judged
            for rule, cases in each.broken.items():
                verdict.broken[rule] += cases
    print(verdict.text(options.examples, sorted({rule.partition(".")[0] for rule in verdict.judged})))
    print(f"{verdict.judged.total()} cases, {len(record.all('fault'))} faults, {len(record.all('stall'))} stalls")
    for kind, is_timing in (("timing", True), ("safety, loss or leaks", False)):
        broken = sorted(rule for rule in verdict.broken if rule.startswith(OF_TIMING) == is_timing)
        print(f"Broken, of {kind}:", ", ".join(broken) or "none")
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
