"""The record of a run: a line of JSON for each thing that a client sent and got back, and for each fault."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import Any

Entry = dict[str, Any]  # `sent` and `at` are when it began and ended, in seconds since 1970
FILE = "record.jsonl"
LOST_DISK = ("old", "empty")


class Pen:
    def __init__(self, folder: Path) -> None:
        self.file = (folder / FILE).open("w", buffering=1)
        self.lock = threading.Lock()

    def note(self, what: str, **fields: Any) -> Entry:
        entry = {"what": what, "at": time.time()} | fields
        with self.lock:
            self.file.write(json.dumps(entry) + "\n")
        return entry


class Record:
    def __init__(self, folder: Path) -> None:
        self.entries: dict[str, list[Entry]] = defaultdict(list)
        with (folder / FILE).open() as lines:
            for entry in map(json.loads, lines):
                self.entries[entry["what"]].append(entry)
        self.start: float = self.entries["start"][0]["at"]

    def all(self, what: str, **fields: Any) -> list[Entry]:
        return [each for each in self.entries[what] if all(each.get(key) == fields[key] for key in fields)]

    def faults(self, hosts: Collection[str], start: float, end: float, what: str = "fault") -> list[Entry]:
        """Those on any of `hosts` that were in force at some time from `start` to `end`."""
        return [each for each in self.entries[what]
                if each["host"] in hosts and each["sent"] <= end and start <= each["at"]]
