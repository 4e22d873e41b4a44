#!/usr/bin/env python3
"""Lists the tests that are expected to fail, by the known issue that each shows. Exits 1 if the manual differs."""

import re
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TESTS = ("tests/**/*.cpp", "tests/**/*.py", "web/tests/*.js")
MISSES = "tests/lab/played/misses.toml"
MARK = re.compile(r'(?:KnownIssue(?: \w+)?|known_issue|knownIssue)\(\s*"([a-z0-9-]+)"')


def marks() -> dict[str, list[str]]:
    places = defaultdict(list)
    for file in sorted(file for pattern in TESTS for file in ROOT.glob(pattern)):
        text = file.read_text()
        for mark in MARK.finditer(text):
            line = text.count("\n", 0, mark.start()) + 1
            places[mark[1]].append(f"{file.relative_to(ROOT)}:{line}")
    for name, scenarios in tomllib.loads((ROOT / MISSES).read_text()).items():
        places[name] += [f"played.{scenario}" for scenario in scenarios]
    return places


def listed(text: str) -> set[str]:
    """The name that ends each item, or else the whole item, which no mark can match."""
    items = re.findall(r"^- .*(?:\n  .*)*", text, re.MULTILINE)
    return {name[1] if (name := re.search(r"\(`([a-z0-9-]+)`\)$", item)) else item for item in items}


def main() -> int:
    places, names = marks(), listed((ROOT / "docs/known-issues.md").read_text())
    worst = listed((ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0])
    for name in sorted(places):
        print(name, *places[name], sep="\n  ")
    for name in sorted((names | worst) - places.keys()):
        print(f"The manual lists a known issue that no test shows: {name}", file=sys.stderr)
    for name in sorted(places.keys() - names):
        print(f"A test shows a known issue that the manual does not list: {name}", file=sys.stderr)
    return 0 if worst <= names == places.keys() else 1


if __name__ == "__main__":
    sys.exit(main())
