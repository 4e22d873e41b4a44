"""What each viewer heard: the right packets in order, the holes between them, and their skew from the picture."""

from bisect import bisect_right
from dataclasses import dataclass

from faults import spans_of
from records import MS, SECOND
from run import Run
from spans import Span, touches
from verdict import Verdict
from viewers import Viewer

PACKET = 20 * MS


@dataclass
class Hearing:
    holes: list[Span]
    skews: list[int]


def listen(run: Run, viewer: Viewer) -> Hearing:
    """A wait is taken from the start of one packet to the start of the next, which is the stricter reading."""
    hearing = Hearing([], [])
    if not viewer.pictures or not run.stream.sounds:
        return hearing
    own, since = spans_of(viewer.own_blocks), viewer.times[0] + SECOND
    packets = [(each.at - each.count, run.stream.sounds.get((each.epoch, each.report, each.checksum), 0))
               for each in viewer.named["played"] if since <= each.at - each.count <= viewer.end]
    for (before, earlier), (at, captured) in zip(packets, packets[1:]):
        if touches(own, before, at):
            continue
        if at - before > 25 * MS or captured - earlier > 1.5 * PACKET:
            hearing.holes.append((before + PACKET, before + max(at - before, captured - earlier)))
        hearing.skews.append(abs(captured - viewer.pictures[bisect_right(viewer.times, at) - 1].captured))
    # The speaker records a packet some time after it began, so the last moments of a watch are unknown.
    ends = [(since, packets[0][0]), (packets[-1][0] + PACKET, viewer.end)] if packets else [(since, viewer.end)]
    hearing.holes += [(start, end) for start, end in ends if end - start > 100 * MS and not touches(own, start, end)]
    return hearing


def check(run: Run, verdict: Verdict) -> None:
    for viewer in run.viewers.values():
        last: dict[str, int] = {}

        def describe() -> str:
            return f"{viewer.name} plays packet {each.report}"

        for each in viewer.named["played"]:
            verdict.expect("sound.checksum", (each.epoch, each.report, each.checksum) in run.stream.sounds, each.at,
                           describe)
            verdict.expect("sound.order", each.report > last.get(each.epoch, -1), each.at, describe)
            last[each.epoch] = each.report
    if run.setting.get("masked"):
        for viewer in run.covered:
            if viewer.pictures and run.stream.sounds:
                start, end = max(listen(run, viewer).holes, key=lambda hole: hole[1] - hole[0], default=(0, 0))
                verdict.expect("sound.masked", end - start <= 500 * MS, start,
                               lambda: f"{viewer.name} hears nothing for {(end - start) // MS} ms")
