"""Plays saved scenarios on fresh seeds with two builds, to tell a regression from a seed that has only moved.

Usage: compare.py OLD NEW SEEDS FILE[:SHARE]... For each rule it prints the seeds that break it, old and new.
"""

import json
import os
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from play import broken_rules, shrink

FIRST_SEED = 70_000


def main(old, new, seeds, *cases):
    with ThreadPoolExecutor(int(os.environ.get("JOBS", os.cpu_count()))) as pool:
        runs = {}
        for case in cases:
            file, _, share = case.partition(":")
            scenario = json.loads(Path(file).read_text())
            if share:
                shrink(scenario, int(share))
            runs[Path(file).stem] = [
                [pool.submit(broken_rules, program, scenario, FIRST_SEED + count) for count in range(int(seeds))]
                for program in (old, new)]
        for name, builds in runs.items():
            before, after = (Counter(rule for run in build for rule in [*run.result(), *["any"] * bool(run.result())])
                             for build in builds)
            counts = (f"{rule} {before[rule]} {after[rule]}" for rule in sorted({"any", *before, *after}))
            print(f"{name}, of {seeds}:", "; ".join(counts), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
