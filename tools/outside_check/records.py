"""Reads a run through `holdfast dump`, as src/service/records/README.md describes it.

Times are microseconds from the run's start.
"""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MS, SECOND, NEVER = 1_000, 1_000_000, 1 << 62
ANY_ENCODER = 0xFFFFFFFF
KEYS = ("shared_key", "join_key")

FrameId = tuple[str, int, int, int]  # epoch, term, capture, version
Note = dict[str, Any]
NO_FRAME: FrameId = ("", 0, 0, 0)


@dataclass(slots=True)
class Event:
    at: int
    name: str
    node: str
    log: int
    viewer: str
    frame: FrameId
    reference: FrameId
    kind: str
    checksum: str
    relay: int
    session: str
    report: int
    view: int
    count: int
    size: int
    peer: int
    epoch: str


@dataclass
class Records:
    notes: list[Note]
    events: list[Event]

    def noted(self, name: str) -> list[Note]:
        return [note for note in self.notes if note["note"] == name]


def relay_node(relay: int) -> str:
    return f"relay-{relay}"


def encoder_node(index: int) -> str:
    return f"encoder-{index}" if index else "encoder"


def shifted(note: Note, start: int) -> Note:
    moments = ("at_us", "from_us", "until_us", "joins_us", "leaves_us", "born_us")
    result = note | {key: NEVER if note[key] is None else note[key] - start for key in moments if key in note}
    return result | {key: [shifted(each, start) for each in note[key]]
                     for key in ("key_free", "min_admitted") if key in note}


def read(folder: Path, program: Path, *choice: str) -> Records:
    notes: list[Note] = []
    events: list[Event] = []
    ids: dict[FrameId, FrameId] = {}
    start, text = 0, sys.intern
    with subprocess.Popen([program, "dump", folder, *choice], stdout=subprocess.PIPE, text=True) as dump:
        for line in dump.stdout or ():
            row = json.loads(line)
            if "note" in row:
                notes.append(row)
                start = row["at_us"] if row["note"] == "run_start" else start
                continue
            get = row.get
            epoch = text(get("epoch", ""))
            frame = (epoch, get("term", 0), get("frame", 0), get("version", 0))
            reference = (epoch, get("reference_term", 0), get("reference", 0), get("reference_version", 0))
            events.append(Event(
                row["at_us"] - start, text(row["event"]), text(row["node"]), row["log"], text(get("viewer", "")),
                ids.setdefault(frame, frame), ids.setdefault(reference, reference), text(get("frame_kind", "")),
                text(get("checksum", "")), get("relay", 0), text(get("session", "")), get("report", 0),
                get("view", 0), get("count", 0), get("bytes", 0), get("peer", 0), epoch))
    records = Records([shifted(note, start) for note in notes], events)
    if dump.returncode != 0 or not records.noted("run_start") or not records.noted("run_end"):
        raise ValueError(f"{folder}: these are not the records of a whole run")
    return records
