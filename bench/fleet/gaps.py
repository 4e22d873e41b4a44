#!/usr/bin/env python3
"""Lists a run's long raw gaps, one a line, to show where they gather. It reads records, or an excerpt of them."""

import argparse
import json
import math
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

from layout import PROGRAM


def read_notes(records: Path) -> dict[str, list[Any]]:
    notes = defaultdict(list)
    for file in records.rglob("*.hfnotes"):
        for note in map(json.loads, file.read_text().splitlines()):
            notes[note["note"]].append(note)
    return notes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    parser.add_argument("--over-ms", type=float, default=250)
    arguments = parser.parse_args()
    notes = read_notes(arguments.records)
    described = {note["number"]: note for note in notes["viewer"]}
    viewers = {life["viewer"]: described[life["number"]] for life in notes["life"]}
    blocks = defaultdict(list)
    for fault in notes["fault"]:
        if fault["target"] == "viewer":
            blocks[fault["id"]].append((fault["from_us"], fault["until_us"] or math.inf))
    print("at_s\tms\tviewer\tlink\thome\tfrom_relay\tto_relay")
    last: dict[str, Any] = {}
    for line in subprocess.check_output([PROGRAM, "dump", arguments.records, "--event", "displayed"]).splitlines():
        shown = json.loads(line)
        before, viewer = last.get(shown["viewer"], shown), viewers[shown["viewer"]]
        last[shown["viewer"]] = shown
        gap_ms = (shown["at_us"] - before["at_us"]) / 1000
        is_blocked = any(began <= shown["at_us"] and before["at_us"] <= ended
                         for began, ended in blocks[viewer["number"]])
        if gap_ms > arguments.over_ms and "left_out" not in shown and not is_blocked:
            print(f"{before['t']:.3f}", round(gap_ms), viewer["number"], viewer["link"], viewer["home"],
                  before["relay"], shown["relay"], sep="\t")


if __name__ == "__main__":
    main()
