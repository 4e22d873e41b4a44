"""Reads `holdfast dump` into tables. It judges nothing."""

import json
import subprocess
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from spans import NEVER, SECOND

ENCODER = 4294967295
KEYS = ("shared_key", "join_key")

Line = dict[str, Any]
FrameId = int  # The epoch's number above bit 32, and the capture's below.
Citation = tuple[str, int]


class Made(NamedTuple):
    at: int
    frame: FrameId
    kind: str
    reference: FrameId
    checksum: str
    size: int
    read_slot: int
    refresh_slot: int
    kept: int


class Step(NamedTuple):
    """One event about a viewer, by its own record or by a relay's."""

    at: int
    event: str
    relay: int
    frame: FrameId = 0
    kind: str = ""
    reference: FrameId = 0
    checksum: str = ""


class Report(NamedTuple):
    at: int
    view: int
    cited: list[Citation]


class Declaration(NamedTuple):
    at: int
    frame: FrameId
    cited: list[Citation]
    citations: int


class Fault(NamedTuple):
    kind: str
    start: int
    end: int
    peer_servers: tuple[int, ...]
    peer_viewers: tuple[int, ...]
    peer_all_viewers: bool


@dataclass
class Tenure:
    viewer: str
    session: "Session"
    start: int
    first_view: int
    end: int = NEVER
    end_view: int = NEVER


@dataclass
class Process:
    """One start of a relay."""

    relay: int
    start: int
    last: int = 0
    end: int = NEVER
    drained: bool = False
    steps: dict[str, list[Step]] = field(default_factory=lambda: defaultdict(list))


@dataclass(eq=False)
class Session:
    process: Process
    parent: int
    start: int
    detached: int = NEVER
    ended_by_parent: int = NEVER
    reports: dict[int, Report] = field(default_factory=dict)
    tenures: list[Tenure] = field(default_factory=list)

    @property
    def end(self) -> int:
        return min(self.detached, self.ended_by_parent, self.process.end)


@dataclass
class Life:
    viewer: str
    note: Line
    born: int
    end: int = NEVER
    steps: list[Step] = field(default_factory=list)


def dump(holdfast: Path, records: Path) -> Iterator[Line]:
    with subprocess.Popen([holdfast, "dump", records], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        yield from map(json.loads, process.stdout)
    if process.returncode:
        raise ValueError(f"holdfast dump could not read {records}")


class Run:
    def __init__(self, scenario: Line, lines: Iterable[Line]) -> None:
        self.scenario = scenario
        self.notes: dict[str, list[Line]] = defaultdict(list)
        self.epochs: dict[str, int] = {}
        self.captured: dict[FrameId, int] = {}
        self.made: list[Made] = []
        self.declarations: list[Declaration] = []
        self.processes: dict[int, Process] = {}
        self.sessions: dict[str, Session] = {}
        self.upward: dict[int, list[tuple[int, int]]] = defaultdict(list)
        self.tenures: dict[str, list[Tenure]] = defaultdict(list)
        self.faults: dict[tuple[str, int], list[Fault]] = defaultdict(list)
        self.lives: dict[str, Life] = {}
        self._own_steps: dict[str, list[Step]] = defaultdict(list)
        self._citing: dict[int, list[Citation]] = {}
        self._session_ends: dict[str, int] = {}
        for line in lines:
            if "note" in line:
                self.notes[line["note"]].append(line)
            elif not self.notes["run_end"]:
                raise ValueError("the records have no run_end note")
            elif line["at_us"] <= self.notes["run_end"][0]["at_us"]:
                self._read(line)
        self.start: int = self.notes["run_start"][0]["at_us"]
        self.end: int = self.notes["run_end"][0]["at_us"]
        self.relays = {note["relay"]: note for note in self.notes["relay"]}
        self.frames = {made.frame: made for made in self.made if made.kind != "join_key"}
        self._frame_ids = sorted(self.frames)
        self.keys = {(made.frame, made.kind): made for made in self.made if made.kind in KEYS}
        self._read_faults()
        self._read_lives()
        self._end_processes()
        self.attachments: dict[int, list[Session]] = defaultdict(list)
        for name, session in self.sessions.items():
            session.ended_by_parent = self._session_ends.get(name, NEVER)
            self.attachments[session.process.relay].append(session)

    def frame_id(self, epoch: str, number: int) -> FrameId:
        return self.epochs.setdefault(epoch, len(self.epochs)) << 32 | number

    def frame_after(self, frame: FrameId) -> Made | None:
        index = bisect_right(self._frame_ids, frame)
        return self.frames[self._frame_ids[index]] if index < len(self._frame_ids) else None

    def seconds(self, at: int) -> float:
        return (at - self.start) / SECOND

    def relay_steps(self, viewer: str) -> list[Step]:
        return [step for process in self.processes.values() for step in process.steps.get(viewer, ())]

    def server_faults(self, server: int) -> list[Fault]:
        return self.faults["server", server]

    def _step(self, line: Line, relay: int) -> Step:
        if "frame" not in line:
            return Step(line["at_us"], line["event"], relay)
        epoch = self.frame_id(line["epoch"], 0)
        return Step(line["at_us"], line["event"], relay, epoch | line["frame"], line.get("frame_kind", ""),
                    epoch | line.get("reference", 0), line.get("checksum", ""))

    def _read(self, line: Line) -> None:
        event = line["event"]
        if event == "clock_set":
            return
        if line["node"] == "viewers":
            self._own_steps[line["viewer"]].append(self._step(line, line.get("relay", -1)))
        elif event == "cited":
            self._citing[line["log"]].append((line["session"], line["report"]))
        elif event == "session_ended":
            self._session_ends.setdefault(line["session"], line["at_us"])
        elif line["node"].startswith("encoder"):
            self._read_encoder(line)
        else:
            self._read_relay(line)

    def _read_encoder(self, line: Line) -> None:
        if line["event"] not in ("captured", "made", "common_declared"):
            return
        at, frame = line["at_us"], self.frame_id(line["epoch"], line["frame"])
        if line["event"] == "captured":
            self.captured[frame] = at - line["count"]
        elif line["event"] == "made":
            self.made.append(Made(at, frame, line["frame_kind"], self.frame_id(line["epoch"], line["reference"]),
                                  line["checksum"], line["bytes"], line["read_slot"], line["refresh_slot"],
                                  line["count"]))
        else:
            self._citing[line["log"]] = []
            self.declarations.append(Declaration(at, frame, self._citing[line["log"]], line["count"]))

    def _read_relay(self, line: Line) -> None:
        at, event, log = line["at_us"], line["event"], line["log"]
        if log not in self.processes:
            self.processes[log] = Process(int(line["node"].removeprefix("relay-")), at)
        process = self.processes[log]
        process.last = at
        if event == "promoted":
            session = self.sessions[line["session"]]
            session.tenures.append(Tenure(line["viewer"], session, at, line["view"]))
            self.tenures[line["viewer"]].append(session.tenures[-1])
        elif event == "demoted":
            for tenure in self.tenures[line["viewer"]]:
                if tenure.session is self.sessions[line["session"]] and tenure.end == NEVER:
                    tenure.end, tenure.end_view = at, line["view"]
        elif "viewer" in line:
            process.steps[line["viewer"]].append(self._step(line, process.relay))
        elif event == "attached":
            self.sessions[line["session"]] = Session(process, line["relay"], at)
        elif event == "detached":
            self.sessions[line["session"]].detached = at
        elif event in ("report_sent", "sent_upward"):
            self.upward[process.relay].append((at, line["bytes"]))
            if event == "report_sent":
                self._citing[log] = []
                self.sessions[line["session"]].reports[line["report"]] = Report(at, line["view"], self._citing[log])

    def _read_faults(self) -> None:
        for note in self.notes["fault"]:
            if note["kind"] in ("clock", "replay", "group_rate"):
                continue
            target = "viewer" if note["target"] == "viewer" else "server"
            self.faults[target, ENCODER if note["target"] == "encoder" else note["id"]].append(Fault(
                note["kind"], note["from_us"], NEVER if note["until_us"] is None else note["until_us"],
                tuple(note.get("peer_servers", ())), tuple(note.get("peer_viewers", ())),
                note.get("peer_all_viewers", False)))

    def _read_lives(self) -> None:
        viewers = {note["number"]: note for note in self.notes["viewer"]}
        for note in self.notes["life"]:
            viewer = viewers[note["number"]]
            life = Life(note["viewer"], viewer, note["born_us"], steps=self._own_steps[note["viewer"]])
            ends = [fault.start for fault in self.faults["viewer", note["number"]]
                    if fault.start > life.born and (fault.kind == "reload" or fault.end == NEVER
                                                    and fault.kind in ("stall", "pause", "hide", "sleep", "outage"))]
            life.end = min(self.end, viewer["leaves_us"] or NEVER, *ends, NEVER)
            self.lives[life.viewer] = life

    def _end_processes(self) -> None:
        """A relay that ends with no kill on record was drained."""
        for process in self.processes.values():
            successor = min((other.start for other in self.processes.values()
                             if other.relay == process.relay and other.start > process.start), default=NEVER)
            kills = [fault.start for fault in self.server_faults(process.relay)
                     if fault.kind == "kill" and process.start <= fault.start < successor]
            process.drained = successor < NEVER and not kills
            if kills:
                process.end = min(kills)
            elif process.drained:
                process.end = process.last
