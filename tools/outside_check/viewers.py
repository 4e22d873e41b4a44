"""One life of a viewer: what it showed, when it was refused, and when it was blocked."""

from collections import defaultdict
from dataclasses import dataclass, replace

from faults import Block, Faults
from records import KEYS, MS, NEVER, Event, FrameId, Note, relay_node
from spans import Span, touches
from stream import Stream

FRESH = 1000 * MS


@dataclass(slots=True)
class Picture:
    at: int
    captured: int
    frame: FrameId
    relay: int


class Viewer:
    def __init__(self, note: Note, life: Note, end: int, events: list[Event], stream: Stream, faults: Faults) -> None:
        self.note, self.events = note, events
        self.id: str = life["viewer"]
        self.number: int = note["number"]
        self.is_covered: bool = note["covered"]
        self.name = f"viewer {self.number} ({note['link']})"
        self.own_blocks = [Block.of(fault) for fault in faults.all if not fault.node and fault.number == self.number]
        reloads = [fault.start for fault in faults.all
                   if fault.kind == "reload" and fault.number == self.number and fault.start > life["born_us"]]
        self.end: int = min(end, note["leaves_us"], *reloads, *(e.start for e in self.own_blocks if e.is_endless))
        self.named: dict[str, list[Event]] = defaultdict(list)
        for each in events:
            self.named[each.name].append(each)
        self.pictures: list[Picture] = []
        for each in self.named["displayed"]:
            captured = stream.captures.get(each.frame[:3], -NEVER)
            if each.at <= self.end and (not self.pictures or captured > self.pictures[-1].captured):
                self.pictures.append(Picture(each.at, captured, each.frame, each.relay))
        self.times = [picture.at for picture in self.pictures]
        self.gaps: list[Span] = list(zip(self.times, [*self.times[1:], self.end]))
        asks = [each.at for each in self.named["asked"]]
        self.refusals: list[Span] = [
            (each.at, min(self.end, next((at for at in asks if at > each.at), NEVER), self.picture_after(each.at)))
            for each in self.named["refused"]]
        self.blocks = self.own_blocks + self.server_blocks(stream, faults)

    def picture_after(self, at: int) -> int:
        return next((each for each in self.times if each > at), NEVER)

    def answer_after(self, at: int) -> int:
        """The next picture or refusal."""
        return min(self.picture_after(at), next((start for start, _ in self.refusals if start >= at), NEVER))

    def join_limit(self, sites: dict[int, Note], stream: Stream) -> int:
        """J, with the longest round trip and the largest key that it had."""
        home = sites[self.note["home"]]
        detours = [home["core_round_trip_us"] + sites[each.relay]["core_round_trip_us"]
                   for each in self.named["welcomed"] if sites[each.relay]["site"] != home["site"]]
        keys = {(each.frame, each.kind) for each in self.named["sent"] if each.kind in KEYS}
        key_bytes = max((made.size for key in keys if (made := stream.making(*key))), default=0)
        round_trip = self.note["round_trip_us"] + max(detours, default=0)
        return int(2500 * MS + 3 * round_trip + 8 * key_bytes / self.note["downlink_mbps"])

    def carriers(self, stream: Stream) -> list[tuple[int, int, str]]:
        """Which relay and encoder carry its stream: each pair from when its first picture starts to arrive."""
        arrivals = {(each.frame, each.relay): each.at for each in reversed(self.named["received"])}
        first_picture = self.picture_after(-NEVER)
        asking = [(each.at, self.note["home"]) for each in self.named["asked"]]
        asking += [(each.at, each.relay) for each in self.named["welcomed"] if each.at < first_picture]
        changes = [(at, relay, stream.leader_at(at)) for at, relay in asking]
        changes += [(at, max(each for each in asking if each[0] <= at)[1], leader) for at, leader in stream.leaders
                    if asking and asking[0][0] <= at < first_picture]
        last: tuple[int, str] | None = None
        since = before = -NEVER
        for picture in self.pictures:
            pair = picture.relay, made.node if (made := stream.made.get(picture.frame)) else ""
            if pair != last:
                since = max(since + 1, arrivals.get((picture.frame, picture.relay), picture.at))
                changes.append((since, *pair))
            elif touches(self.refusals, before, picture.at):
                changes.append((picture.at, *pair))
            last, before = pair, picture.at
        return sorted(changes)

    def server_blocks(self, stream: Stream, faults: Faults) -> list[Block]:
        changes = self.carriers(stream)
        blocks = []
        for (start, relay, encoder), end in zip(changes, [*(each[0] for each in changes[1:]), NEVER]):
            node = relay_node(relay)
            cuts = [Block.of(fault) for fault in faults.of_servers if fault.cuts_viewer(self.number, node)]
            blocks += [replace(block, start=max(start, block.start), end=min(end, block.end))
                       for block in faults.path_blocks(node, encoder) + cuts if block.start < end and start < block.end]
        return blocks
