"""One run as `holdfast dump` prints it, with its scenario. Times are ms from the start of the run."""

import json
import math
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from sys import intern
from typing import Any, NamedTuple

ENCODER = 4294967295
KEY_KINDS = ("shared_key", "join_key")

Frame = tuple[str, int]  # The encoder's run, and the capture within it.
Json = dict[str, Any]


class Event(NamedTuple):
    at: float
    name: str
    node: str
    log: int
    viewer: str
    frame: Frame
    kind: str
    reference: Frame
    checksum: str
    relay: int
    session: str
    report: int
    view: int
    size: int
    amount: int
    read_slot: int
    refresh_slot: int


class Fault(NamedTuple):
    kind: str
    target: str
    number: int
    start: float
    end: float
    peer_servers: list[int]
    peer_viewers: list[int]
    peer_all_viewers: bool


class Finding(NamedTuple):
    clause: str
    at: float
    text: str


Findings = Iterator[Finding]


@dataclass
class Run:
    scenario: Json
    notes: list[Json]
    events: list[Event]

    def noted(self, name: str) -> list[Json]:
        return [note for note in self.notes if note["note"] == name]

    def ms(self, true_us: int | None) -> float:
        return math.inf if true_us is None else (true_us - self.start_us) / 1000

    def named(self, *names: str) -> list[Event]:
        indexes = sorted(index for name in names for index in self.indexes[name])
        return [self.events[index] for index in indexes]

    @cached_property
    def indexes(self) -> dict[str, list[int]]:
        indexes = defaultdict(list)
        for index, event in enumerate(self.events):
            indexes[event.name].append(index)
        return indexes

    @cached_property
    def start_us(self) -> int:
        return int(self.noted("run_start")[0]["at_us"])

    @cached_property
    def end(self) -> float:
        return self.ms(self.noted("run_end")[0]["at_us"])

    @cached_property
    def faults(self) -> list[Fault]:
        """The faults that can block a viewer."""
        return [
            Fault(note["kind"], note["target"], note["id"], self.ms(note["from_us"]),
                  self.ms(note["until_us"]), note.get("peer_servers", []), note.get("peer_viewers", []),
                  note.get("peer_all_viewers", False))
            for note in self.noted("fault") if note["kind"] not in ("clock", "replay", "group_rate")
        ]

    @cached_property
    def captured(self) -> dict[Frame, float]:
        return {event.frame: event.at - event.amount / 1000 for event in self.named("captured")}

    @cached_property
    def keys(self) -> dict[tuple[Frame, str], Event]:
        return {(event.frame, event.kind): event for event in self.named("made") if event.kind in KEY_KINDS}

    @cached_property
    def made(self) -> dict[Frame, Event]:
        """The stream's frames in order. A join key is a second coding of one of them."""
        return {event.frame: event for event in self.named("made") if event.kind != "join_key"}

    @cached_property
    def by_viewer(self) -> dict[str, list[Event]]:
        timelines = defaultdict(list)
        for event in self.events:
            if event.viewer:
                timelines[event.viewer].append(event)
        return timelines

    @cached_property
    def first_confirmed(self) -> dict[tuple[str, Frame], float]:
        return {(event.viewer, event.frame): event.at for event in reversed(self.named("confirmed"))}

    @cached_property
    def profiles(self) -> dict[str, Json]:
        """Each life's `viewer` note."""
        viewers = {note["number"]: note for note in self.noted("viewer")}
        return {note["viewer"]: viewers[note["number"]] for note in self.noted("life")}

    def site(self, relay: int) -> Json:
        sites: list[Json] = self.scenario["sites"]
        return next(site for site in sites if site["relays"][0] <= relay <= site["relays"][1])

    def label(self, viewer: str) -> str:
        profile = self.profiles[viewer]
        return f"viewer {profile['number']} ({profile['link']})"


def relay_of(event: Event) -> int:
    return int(event.node.removeprefix("relay-"))


def parse_event(line: Json) -> Event:
    get = line.get
    epoch = intern(get("epoch", ""))
    return Event(
        line["t"] * 1000, intern(line["event"]), intern(line["node"]), line["log"], intern(get("viewer", "")),
        (epoch, get("frame", 0)), intern(get("frame_kind", "")), (epoch, get("reference", 0)),
        intern(get("checksum", "")), get("relay", -1), get("session", ""), get("report", 0), get("view", 0),
        get("bytes", 0), get("count", 0), get("read_slot", 255), get("refresh_slot", 255))


def load(program: Path, records: Path, scenario: Path) -> Run:
    run = Run(json.loads(scenario.read_text(encoding="utf-8-sig")), [], [])
    with subprocess.Popen([program, "dump", records], stdout=subprocess.PIPE, text=True) as dump:
        for text in dump.stdout or ():
            line = json.loads(text)
            if "note" in line:
                run.notes.append(line)
            elif (event := parse_event(line)).at <= run.end:
                run.events.append(event)
    if dump.returncode != 0 or not run.named("displayed"):
        raise ValueError(f"{records} holds no run that can be judged")
    if any(event.relay != ENCODER for event in run.named("attached")):
        raise ValueError("relays that attach to other relays are not supported")
    return run
