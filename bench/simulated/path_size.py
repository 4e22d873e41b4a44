#!/usr/bin/env python3
"""Counts the lines and rules of the picture's path, as journal/playout-budget.md defines them."""

import argparse
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = r"src/core/(repair|viewer/playout|relay/delivery|encoder/production)/(?!sound)\w+"
FILES_OF_0_3_0 = (
    r"src/(repair/\w+|viewer/(decoder_pace|playout|playout_delay|presenter|reference_store)"
    r"|relay/(catch_up|feed|feed_view|gate|key_delivery|recovery)"
    r"|encoder/(producer|reference_planner|branch|tree_shape|version_budget))"
)
SOURCES = re.compile(rf"({FOLDERS}|{FILES_OF_0_3_0})\.(h|cpp)")


def git(*words: str) -> str:
    return subprocess.run(["git", *words], cwd=ROOT, check=True, capture_output=True, text=True).stdout


def rules_in(line: str) -> int:
    """Named constants, other durations, stored instants and stored flags."""
    code = line.partition("//")[0]
    if "constexpr" in code:
        return len(re.findall(r"constexpr [\w:]+ k[A-Z]\w* =", code))
    return len(re.findall(r"\b\d+(?:us|ms|s|h)\b", code)) + bool(re.match(r"\s+(Instant|bool) \w+( =.*|\{\})?;", code))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commits", nargs="*", default=["b9402d4", "HEAD"], help="default: 0.3.0 and HEAD")
    for commit in parser.parse_args().commits:
        paths = filter(SOURCES.fullmatch, git("ls-tree", "-r", "--name-only", commit, "src").split())
        lines = [line for path in paths for line in git("show", f"{commit}:{path}").splitlines()]
        print(f"{commit}: {len(lines):,} lines, {sum(map(rules_in, lines))} rules")


if __name__ == "__main__":
    main()
