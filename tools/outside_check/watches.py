"""What one life of a viewer saw, and when it was blocked."""

import math
from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from run_record import ENCODER, KEY_KINDS, Event, Fault, Json, Run

HARD_KINDS = ("kill", "reload", "rebind", "sleep", "decoder_reset")

Span = tuple[float, float]


class Block(NamedTuple):
    start: float
    end: float
    fault: Fault

    @property
    def hard(self) -> bool:
        return self.fault.kind in HARD_KINDS or self.fault.end - self.fault.start > 1300


def merged(spans: Iterable[Span]) -> list[Span]:
    result: list[Span] = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1]:
            result[-1] = (result[-1][0], max(end, result[-1][1]))
        else:
            result.append((start, end))
    return result


def overlap(spans: Iterable[Span], start: float, end: float) -> float:
    return sum(max(0, min(high, end) - max(low, start)) for low, high in merged(spans))


@dataclass
class Watch:
    viewer: str
    label: str
    profile: Json
    timeline: list[Event]
    pictures: list[Event]
    end: float
    blocks: list[Block]

    def touching(self, start: float, end: float) -> list[Block]:
        return [block for block in self.blocks if block.start <= end and block.end >= start]

    def net(self, start: float, end: float) -> float:
        return end - start - overlap(((block.start, block.end) for block in self.blocks), start, end)

    @cached_property
    def key_events(self) -> list[Event]:
        return [event for event in self.timeline if event.kind in KEY_KINDS]

    @cached_property
    def seat_events(self) -> list[Event]:
        return [event for event in self.timeline if not event.frame[0]]

    def times(self, name: str) -> list[float]:
        return [event.at for event in self.seat_events if event.name == name]

    def settled(self, at: float) -> bool:
        """Whether it has been displaying, and unblocked, for the 5 s before `at`."""
        last = bisect_right(self.pictures, at, key=lambda picture: picture.at)
        first = bisect_right(self.pictures, at - 5000, key=lambda picture: picture.at) - 1
        if first < 0 or at >= self.end or self.touching(self.pictures[first].at, at):
            return False
        return at - self.pictures[last - 1].at <= 500


def carried(timeline: list[Event], pictures: list[Event], home: int, end: float) -> dict[int, list[Span]]:
    """When each relay carried the stream: from a picture that it delivered to the next picture."""
    spans: dict[int, list[Span]] = {}
    first = pictures[0].at if pictures else end
    spans[home] = [(timeline[0].at, first)]
    for event in timeline:
        if event.name == "welcomed" and event.at < first:
            spans.setdefault(event.relay, []).append((event.at, first))
    for picture, (start, stop) in zip(pictures, pairwise([shown.at for shown in pictures] + [end])):
        spans.setdefault(picture.relay, []).append((start, stop))
    return {relay: merged(times) for relay, times in spans.items()}


def blocks_of(run: Run, number: int, carriers: dict[int, list[Span]]) -> list[Block]:
    blocks = []
    for fault in run.faults:
        spans: list[Span] = []
        if fault.target == "encoder" or (fault.target == "viewer" and fault.number == number):
            spans = [(-math.inf, math.inf)]
        elif fault.target == "relay":
            cuts = ENCODER in fault.peer_servers or fault.peer_all_viewers or number in fault.peer_viewers
            if fault.kind != "partition" or cuts:
                spans = carriers.get(fault.number, [])
        blocks += [Block(max(start, fault.start), min(end, fault.end), fault)
                   for start, end in spans if start <= fault.end and end >= fault.start]
    return blocks


def covered_watches(run: Run) -> list[Watch]:
    watches = []
    for viewer, timeline in run.by_viewer.items():
        profile = run.profiles[viewer]
        if not profile["covered"]:
            continue
        reloads = [fault.start for fault in run.faults if fault.kind == "reload"
                   and fault.number == profile["number"] and fault.start > timeline[0].at]
        end = min(run.end, run.ms(profile["leaves_us"]), *reloads)
        pictures: list[Event] = []
        newest = -math.inf
        for event in timeline:
            if event.name == "displayed" and event.at <= end and run.captured[event.frame] > newest:
                newest = run.captured[event.frame]
                pictures.append(event)
        blocks = blocks_of(run, profile["number"], carried(timeline, pictures, profile["home"], end))
        watches.append(Watch(viewer, run.label(viewer), profile, timeline, pictures, end, blocks))
    return watches
