"""One life of a viewer, by its own records and its relays'."""
from array import array
from collections import defaultdict
from collections.abc import Iterator

from blocks import Block, Blocks
from fleet import KEY_KINDS, Fleet, Line, index_of
from spans import MS, NEVER, SECOND, Span, touching
from verdict import Verdict

EVENTS = ("sent", "heard", "received", "confirmed", "displayed", "heard_withdrawal", "withdrew", "admitted",
          "released", "handed_over", "asked", "refused")
(SENT, HEARD, RECEIVED, CONFIRMED, DISPLAYED, HEARD_WITHDRAWAL, WITHDREW, ADMITTED, RELEASED, HANDED_OVER, ASKED,
 REFUSED) = range(len(EVENTS))
CODES = {name: code for code, name in enumerate(EVENTS)}


class Timeline:
    """A life's events, packed, since a lecture has some 75 million."""

    def __init__(self) -> None:
        self.numbers = array("q")

    def add(self, fleet: Fleet, line: Line) -> None:
        code = CODES[line["event"]]
        relay = line.get("relay", -1) if line["node"] == "viewers" else index_of(line["node"])
        frame = is_key = 0
        detail = line.get("bytes", 0)
        if code <= DISPLAYED:
            frame = fleet.frame(line)
            is_key = line.get("frame_kind") in KEY_KINDS and frame in fleet.keys
        if code in (CONFIRMED, DISPLAYED):
            made = fleet.frames.get(frame)
            detail = made is not None and made.checksum == line["checksum"] and (
                code == DISPLAYED or is_key or made.reference == fleet.reference(line))
        self.numbers.extend((line["at_us"], code, line["log"], relay, frame, is_key, detail))

    def __iter__(self) -> Iterator[tuple[int, ...]]:
        """Time, code, log, relay, frame, whether it is a key, and bytes sent or whether it matches the encoder's."""
        return zip(*[iter(self.numbers)] * 7)


class Life:
    def __init__(self, viewer: str, timeline: Timeline, fleet: Fleet, blocks: Blocks, verdict: Verdict) -> None:
        self.viewer, self.timeline, self.fleet, self.blocks, self.verdict = viewer, timeline, fleet, blocks, verdict
        born = fleet.lives[viewer]["born_us"]
        self.number: int = fleet.lives[viewer]["number"]
        self.note = fleet.viewers[self.number]
        self.own = blocks.own[self.number]
        gone = [b.start for b in self.own if b.start >= born and (b.kind == "reload" or b.end == NEVER)]
        self.end: int = min(fleet.end, self.note["leaves_us"] or NEVER, *gone)
        self.times: dict[int, list[int]] = defaultdict(list)
        self.handovers: list[tuple[int, int]] = []
        self.seats: dict[int, list[Span]] = defaultdict(list)
        self.bytes: dict[tuple[int, int], int] = defaultdict(int)
        self.keys_sent: dict[int, int] = {}
        self.keys_confirmed: list[int] = []
        self.confirmed: dict[int, int] = {}
        # When each was displayed and captured, and the relay that delivered it.
        self.pictures: list[tuple[int, int, int]] = []
        self._read()
        key_bytes = max((fleet.keys[key]["bytes"] for key in self.keys_sent), default=0)
        self.join_limit = int(2500 * MS + 3 * self.note["round_trip_us"] + 8 * key_bytes / self.note["downlink_mbps"])

    def _read(self) -> None:
        frames = self.fleet.frames
        for at, code, _, relay, frame, is_key, detail in self.timeline:
            if code == SENT:
                self.bytes[relay, at // SECOND] += detail
                if is_key:
                    self.keys_sent.setdefault(frame, at)
            elif code == CONFIRMED:
                self.confirmed.setdefault(frame, at)
                if is_key:
                    self.keys_confirmed.append(at)
            elif code == DISPLAYED and frame in frames:
                if at <= self.end and (not self.pictures or frames[frame].captured > self.pictures[-1][1]):
                    self.pictures.append((at, frames[frame].captured, relay))
            elif code == ADMITTED:
                self.seats[relay].append((at, min((k for k in self.blocks.kills[relay] if k > at), default=NEVER)))
            elif code == RELEASED and self.seats[relay]:
                self.seats[relay][-1] = (self.seats[relay][-1][0], min(at, self.seats[relay][-1][1]))
            elif code == HANDED_OVER:
                self.handovers.append((at, relay))
            elif code in (ASKED, REFUSED) and at <= self.end:
                self.times[code].append(at)

    def fail(self, clause: str, at: int, words: str) -> None:
        self.verdict.fail(clause, at, f"viewer {self.number} ({self.note['link']}): {words}")

    def at_relay(self, by_relay: dict[int, list[Block]], relay: int) -> list[Block]:
        return [block for block in by_relay[relay] if block.only is None or self.number in block.only]

    def while_seated(self, by_relay: dict[int, list[Block]]) -> list[Block]:
        """Its own blocks, and those of any relay while it had a seat there."""
        return list({*self.own, *(block for relay, seats in self.seats.items()
                                  for block in self.at_relay(by_relay, relay) if touching(seats, *block.span))})
