"""What the noted faults do to servers: which paths they block, and which routes they leave."""

from collections import defaultdict
from dataclasses import dataclass, replace
from functools import cache

from records import ANY_ENCODER, NEVER, Event, Note, encoder_node, relay_node
from spans import Span

HARMLESS = ("clock", "replay", "group_rate")
SEVERE = ("kill", "reload", "rebind", "sleep", "decoder_reset")
THE_ENCODER = relay_node(ANY_ENCODER)


@dataclass(frozen=True)
class Fault:
    kind: str
    node: str  # empty for a viewer
    number: int
    start: int
    end: int
    peers: frozenset[str]
    peer_viewers: frozenset[int]
    cuts_all_viewers: bool
    is_slow: bool = False  # with no share at all, its kind is "pause"

    def stops(self, node: str) -> bool:
        return self.node == node and self.kind in ("kill", "pause")

    def cuts(self, one: str, other: str) -> bool:
        if self.kind == "partition":
            return (self.node == one and other in self.peers) or (self.node == other and one in self.peers)
        return self.node in (one, other)

    def cuts_viewer(self, number: int, relay: str) -> bool:
        if self.node:
            return self.node == relay and (self.cuts_all_viewers or number in self.peer_viewers)
        return self.number == number and relay in self.peers


@dataclass(frozen=True)
class Block:
    start: int
    end: int
    is_severe: bool
    is_endless: bool
    is_slow: bool = False

    @staticmethod
    def of(fault: Fault) -> "Block":
        return Block(fault.start, fault.end, fault.kind in SEVERE, fault.end == NEVER, fault.is_slow)


def spans_of(blocks: list[Block]) -> list[Span]:
    return [(block.start, block.end) for block in blocks]


def parse_fault(note: Note) -> Fault:
    node = {"relay": relay_node(note["id"]), "encoder": encoder_node(note["id"]), "viewer": ""}[note["target"]]
    servers = note.get("peer_servers", [])
    encoders = (0, 1) if ANY_ENCODER in servers else note.get("peer_encoders", [])
    peers = frozenset([*map(relay_node, servers), *map(encoder_node, encoders)])
    is_slow = note["kind"] == "slow"
    kind = "pause" if is_slow and not note.get("share") else note["kind"]
    return Fault(kind, node, note["id"], note["from_us"], note["until_us"], peers,
                 frozenset(note.get("peer_viewers", [])), note.get("peer_all_viewers", False), is_slow)


class Faults:
    def __init__(self, notes: list[Note], feeds: list[Event], relays: list[str], encoders: list[str]) -> None:
        self.all = [parse_fault(note) for note in notes if note["kind"] not in HARMLESS and note.get("share", 0) < 0.5]
        self.of_servers = [fault for fault in self.all if fault.node]
        self.feeds, self.relays, self.encoders = feeds, relays, encoders

    def during(self, start: int, end: int) -> tuple[Fault, ...]:
        return tuple(fault for fault in self.of_servers if fault.start <= end and start < fault.end)

    def death_after(self, node: str, at: int) -> int:
        return min((each.start for each in self.of_servers
                    if each.kind == "kill" and each.node == node and each.start >= at), default=NEVER)

    @cache
    def parents_at(self, at: int) -> dict[str, set[str]]:
        parents: dict[str, set[str]] = defaultdict(set)
        logs: dict[str, int] = {}
        for each in self.feeds:
            if each.at > at:
                break
            if logs.get(each.node) != each.log:
                logs[each.node], parents[each.node] = each.log, set()
            (parents[each.node].add if each.count else parents[each.node].discard)(relay_node(each.relay))
        return parents

    def is_fed(self, relay: str, encoder: str, tree_at: int, faults: tuple[Fault, ...]) -> bool:
        reached, waiting = {relay}, [relay]
        for child in waiting:
            for parent in self.parents_at(tree_at)[child]:
                parent = encoder if parent == THE_ENCODER else parent
                if parent not in reached and not any(fault.cuts(child, parent) for fault in faults):
                    reached.add(parent)
                    waiting.append(parent)
        return encoder in reached

    @cache
    def path_blocks(self, relay: str, encoder: str) -> list[Block]:
        """While no path feeds the relay, and a fault in force cut the paths that it had when that fault began."""
        edges = sorted({edge for fault in self.of_servers for edge in (fault.start, fault.end)}
                       | {each.at for each in self.feeds})
        blocks: list[Block] = []
        for start, end in zip(edges, edges[1:]):
            faults = self.during(start, start)
            if not faults or self.is_fed(relay, encoder, start, faults):
                continue
            causes = [fault for fault in faults if fault.stops(relay) or fault.stops(encoder) or (
                self.is_fed(relay, encoder, fault.start - 1, ())
                and not self.is_fed(relay, encoder, fault.start - 1, faults))]
            if not causes:
                continue
            # Once the relay is lost for good, a later fault elsewhere does nothing more to it.
            causes = [each for each in causes if each.end == NEVER and each.stops(relay)] or causes
            block = Block(start, end, any(each.kind == "kill" for each in causes),
                          all(each.end == NEVER for each in causes), all(each.is_slow for each in causes))
            if blocks and replace(blocks[-1], start=blocks[-1].end, end=end) == block:
                block = replace(block, start=blocks.pop().start)
            blocks.append(block)
        return blocks

    @cache
    def routed_relays(self, faults: tuple[Fault, ...]) -> list[str]:
        reached = [each for each in self.encoders if not any(fault.stops(each) for fault in faults)]
        for parent in reached:
            reached += [relay for relay in self.relays
                        if relay not in reached and not any(fault.cuts(relay, parent) for fault in faults)]
        return [each for each in reached if each in self.relays]

    def has_route(self, number: int, start: int, end: int) -> bool:
        faults = self.during(start, end)
        return any(not any(fault.cuts_viewer(number, relay) for fault in faults)
                   for relay in self.routed_relays(faults))
