#!/usr/bin/env python3
"""Reads what `ctest --output-junit FILE` wrote."""

import argparse
import math
import re
import sys
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

SHORTEST_KEPT_S = 3
SLOWEST_SHOWN = 15
FAILURE_LINES_SHOWN = 30
FAILURE_BEGINS = re.compile(r"^(FAIL|ERROR)\b|^ *not ok |: Failure$|==ERROR: |runtime error: ")


@dataclass
class Test:
    name: str
    status: str
    seconds: float
    cpu_seconds: float
    output: str


def read(file: Path) -> list[Test]:
    tests = []
    for case in ElementTree.parse(file).iter("testcase"):
        output = case.findtext("system-out", "")
        cpu = [0, *re.findall(r"CPU time: ([\d.]+) s", output)][-1]
        tests.append(Test(case.attrib["name"], case.attrib["status"], float(case.attrib["time"]), float(cpu), output))
    return tests


def print_times(tests: list[Test]) -> None:
    print("# Seconds, hundredths of a core, and the test. tools/test_report.py writes this for cmake/schedule.cmake.")
    for test in sorted(tests, key=lambda test: test.name):
        fits_a_cmake_list = not re.search(r"[][;\\]", test.name)
        if test.status == "run" and test.seconds >= SHORTEST_KEPT_S and test.cpu_seconds and fits_a_cmake_list:
            print(round(test.seconds), 5 * math.ceil(20 * test.cpu_seconds / test.seconds), test.name)


def print_slowest(tests: list[Test]) -> None:
    folders: dict[str, list[Test]] = {}
    for test in tests:
        folders.setdefault(test.name.partition(".")[0], []).append(test)
    for groups in (folders, {test.name: [test] for test in tests}):
        rows = [(sum(test.seconds for test in group), sum(test.cpu_seconds for test in group), len(group), name)
                for name, group in groups.items()]
        print("seconds  of CPU  tests")
        for seconds, cpu_seconds, count, name in sorted(rows, reverse=True)[:SLOWEST_SHOWN]:
            print(f"{seconds:7.0f} {cpu_seconds:7.0f} {count:6} {name}")


def print_failures(tests: list[Test]) -> None:
    for test in tests:
        if test.status == "run":
            continue
        lines = test.output.splitlines()
        first = next((at for at, line in enumerate(lines) if FAILURE_BEGINS.search(line)), -FAILURE_LINES_SHOWN)
        shown = lines[first:][:FAILURE_LINES_SHOWN]
        shown += [line for line in lines if "are kept in" in line and line not in shown]
        print(f"--- {test.name}: {test.status}, after {test.seconds:.0f} s", *(line[:300] for line in shown), sep="\n")


def main() -> int:
    reports = {"times": print_times, "slowest": print_slowest, "failures": print_failures}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", choices=reports)
    parser.add_argument("files", nargs="+", type=Path)
    flags = parser.parse_args()
    reports[flags.report]([test for file in flags.files for test in read(file)])
    return 0


if __name__ == "__main__":
    sys.exit(main())
