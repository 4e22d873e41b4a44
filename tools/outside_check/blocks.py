"""Whom each noted fault blocks, and for how long."""
from collections import defaultdict
from dataclasses import dataclass, replace

from fleet import ENCODER, Fleet, Line, index_of, run_of
from spans import MS, NEVER, Span

HARD_KINDS = ("kill", "reload", "rebind", "sleep", "decoder_reset")
HARMLESS_KINDS = ("clock", "replay", "group_rate")


@dataclass(frozen=True)
class Block:
    kind: str
    start: int
    end: int
    # The viewers that a partition cuts off, if it cuts off no server and not all viewers.
    only: frozenset[int] | None = None

    @property
    def span(self) -> Span:
        return (self.start, self.end)

    @property
    def bounded(self) -> Span:
        """A block that never ends would otherwise excuse the whole rest of a run."""
        return (self.start, self.start + 1500 * MS if self.end == NEVER else self.end)

    @property
    def is_hard(self) -> bool:
        return self.kind in HARD_KINDS


def block_of(fault: Line) -> Block:
    is_narrow = fault.get("peer_viewers") and not fault.get("peer_servers")
    return Block(fault["kind"], fault["from_us"], NEVER if fault["until_us"] is None else fault["until_us"],
                 frozenset(fault["peer_viewers"]) if is_narrow else None)


class Blocks:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.own: dict[int, list[Block]] = defaultdict(list)
        self.servers: list[Block] = []
        self.encoder: list[Block] = []
        self.kills: dict[int, list[int]] = defaultdict(list)
        # By relay: what stops its frames, and what stops either those or its reports.
        self.of_stream: dict[int, list[Block]] = defaultdict(list)
        self.of_reports: dict[int, list[Block]] = defaultdict(list)
        for fault in sorted(fleet.notes["fault"], key=lambda note: int(note["from_us"])):
            if fault["kind"] in HARMLESS_KINDS:
                continue
            block = block_of(fault)
            if fault["target"] == "viewer":
                self.own[fault["id"]].append(block)
                continue
            self.servers.append(block)
            if fault["target"] == "relay":
                self._block_relay(fault["id"], block)
            else:
                self._block_encoder(fault, block)
        self.short_of_seats_from = self._first_shortage()

    def _first_shortage(self) -> int:
        """When the relays that are not lost for good first have too few seats for those who came."""
        seats = {relay: note["max_viewers"] for relay, note in self.fleet.relays.items()}
        for fault in sorted(self.fleet.notes["fault"], key=lambda note: int(note["from_us"])):
            if (fault["target"], fault["until_us"]) == ("relay", None) and fault["kind"] not in HARMLESS_KINDS:
                seats[fault["id"]] = 0
                if sum(seats.values()) < sum(v["joins_us"] < fault["from_us"] for v in self.fleet.viewers.values()):
                    return int(fault["from_us"])
        return NEVER

    def _block_encoder(self, fault: Line, block: Block) -> None:
        made = self.fleet.made
        newest = max((line for line in made if line["at_us"] <= block.start), key=self.fleet.frame, default=None)
        others_blocked = any(other.start <= block.start < other.end for other in self.encoder)
        if newest and index_of(newest["node"]) != fault["id"] and not others_blocked:
            return
        run = run_of(self.fleet.frame(newest)) if newest else -1
        next_run = next((line["at_us"] for line in made if run_of(self.fleet.frame(line)) > run), NEVER)
        block = replace(block, end=min(block.end, max(block.start, next_run)))
        cut = fault["peer_servers"] if block.kind == "partition" else list(self.fleet.relays)
        if cut:
            self.encoder.append(block)
        for relay in cut:
            self.of_stream[relay].append(block)
            self.of_reports[relay].append(block)

    def _block_relay(self, target: int, block: Block) -> None:
        if block.kind == "kill":
            self.kills[target].append(block.start)
        self.of_stream[target].append(block)
        feeds: dict[tuple[int, int], bool] = {}
        for line in self.fleet.lines["fed_by"]:
            if line["at_us"] <= block.start:
                feeds[line["relay"], index_of(line["node"])] = bool(line["count"])
        links = [link for link, is_on in feeds.items() if is_on]
        down = {relay for relay, blocks in self.of_stream.items() if any(b.end >= block.start for b in blocks)}
        fed = reached({ENCODER}, [link for link in links if link[1] not in down])
        for relay in reached({target}, links) - fed - {target}:
            fed_again = (line["at_us"] for line in self.fleet.lines["fed_by"]
                         if line["count"] and line["at_us"] > block.start and index_of(line["node"]) == relay)
            self.of_stream[relay].append(replace(block, end=min(block.end, next(fed_again, NEVER))))
        counted = [(s.parent, s.relay) for s in self.fleet.sessions.values() if s.start <= block.start <= s.end]
        for relay in reached({target}, counted) | (reached({target}, links) - fed):
            self.of_reports[relay].append(block)


def reached(sources: set[int], links: list[tuple[int, int]]) -> set[int]:
    wider = sources | {child for parent, child in links if parent in sources}
    return sources if wider == sources else reached(wider, links)
