#!/usr/bin/env python3
"""Damages the records of a good run in many ways, and shows that judge.py sees each under the right rule.

Give it a run of scenarios/specimen.json. Exits 1 if any damage goes unseen.
"""

import sys
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from judge import judge, load
from records import KEYS, MS, SECOND, Event, Records
from run import Run

CALM, KILL = 30 * SECOND, 12 * SECOND  # in the specimen: a time when all has settled, and a relay's death
Test = Callable[[Event], bool]


class Damage:
    """Each method gives a damaged copy of the records."""

    def __init__(self, records: Records) -> None:
        self.records = records

    def first(self, name: str, since: int = CALM, **fields: Any) -> Event:
        return next(each for each in self.records.events if each.name == name and each.at >= since
                    and all(getattr(each, key) == value for key, value in fields.items()))

    def drop(self, test: Test) -> Records:
        return Records(self.records.notes, [each for each in self.records.events if not test(each)])

    def add(self, *events: Event) -> Records:
        return Records(self.records.notes, sorted([*self.records.events, *events], key=lambda each: each.at))

    def change(self, event: Event, **fields: Any) -> Records:
        return Damage(self.drop(lambda each: each is event)).add(replace(event, **fields))

    def delay(self, test: Test, by: int) -> Records:
        return Damage(self.drop(test)).add(*(replace(each, at=each.at + by) for each in self.records.events
                                             if test(each)))

    def renote(self, name: str, **fields: Any) -> Records:
        return Records([note | fields if note["note"] == name else note for note in self.records.notes],
                       self.records.events)


def of(viewer: str, name: str, start: int, duration: int) -> Test:
    return lambda each: each.viewer == viewer and each.name == name and start <= each.at < start + duration


def safety_damage(damage: Damage, run: Run, viewer: str) -> Iterator[tuple[str, Records]]:
    first, drop, change, add = damage.first, damage.drop, damage.change, damage.add
    shown, spine = first("displayed", viewer=viewer), first("made", kind="spine")
    yield "references.heard", drop(of(viewer, "heard", CALM, SECOND))
    yield "references.heard", add(replace(first("heard", viewer=viewer), name="heard_withdrawal"))
    yield "references.confirmed", damage.delay(of(viewer, "confirmed", CALM, SECOND), 300 * MS)
    yield "references.said", add(replace(first("heard", CALM + SECOND, viewer=viewer), at=CALM))
    yield "references.known", change(first("sent", kind="inner"), kind="join_key")
    yield "checksums.match", change(shown, checksum="0")
    yield "checksums.chain", add(replace(shown, name="withdrew"))
    yield "checksums.takeover", drop(lambda each: each.name == "verified")
    yield "checksums.run_order", add(replace(first("displayed", 0, viewer=viewer), at=CALM))
    yield "checksums.capture_order", add(replace(shown, at=CALM + 100 * MS))
    yield "common.confirmed", drop(of(viewer, "confirmed", CALM, SECOND))
    yield "common.cited", change(first("cited"), report=1 << 30)
    yield "common.slots", change(spine, count=9)
    yield "common.anchor", change(spine, kind="anchor", reference=first("made", kind="inner").frame)
    yield "common.age", drop(lambda each: each.name == "common_declared" and CALM < each.at < CALM + 4 * SECOND)
    yield "membership.trailing", drop(of(viewer, "confirmed", CALM, 2500 * MS))
    citation = first("cited", CALM + 3 * SECOND)
    yield "membership.lost_relay", Records(damage.records.notes, [
        replace(each, report=each.report - 25) if each.name == "cited" and each.at == citation.at else each
        for each in damage.records.events])
    yield "membership.key", drop(lambda each: each.name == "confirmed" and each.kind in KEYS and each.at > KILL)
    yield "membership.member", drop(of(viewer, "promoted", 0, run.end))
    yield "membership.counted", drop(lambda each: each.name == "cited" and CALM < each.at < CALM + SECOND)
    key = first("made", 0, kind="join_key")
    early = replace(key, frame=spine.frame, at=key.at + 1990 * MS)
    yield "key_frames.spacing", add(early, replace(early, name="key_accepted"))
    yield "key_frames.key_free", damage.renote("run_start", key_free=[{"from_us": key.at, "until_us": key.at}])
    yield "merging.size", change(first("report_sent"), size=257)
    yield "merging.rate", add(*[replace(first("report_sent"), name="sent_upward")] * 61)
    yield "sound.checksum", change(first("played"), checksum="0")
    yield "sound.order", add(first("played"))


def timing_damage(damage: Damage, run: Run, viewer: str) -> Iterator[tuple[str, Records]]:
    first, drop, add = damage.first, damage.drop, damage.add
    shown, start = first("displayed", viewer=viewer), first("displayed", 0, viewer=viewer).at
    needless_key = replace(first("made", CALM + 5 * SECOND, kind="spine"), kind="join_key")
    orphan = first("displayed", KILL - 100 * MS, relay=0).viewer
    yield "recovery.gap", drop(of(viewer, "displayed", CALM, 520 * MS))
    yield "recovery.key_sent", add(replace(first("sent", viewer=viewer), kind="join_key"))
    yield "recovery.key_caused", add(needless_key)
    yield "return.late", drop(of(orphan, "displayed", KILL, 12 * SECOND))
    yield "return.stuck", drop(of(viewer, "displayed", CALM - 2 * SECOND, 11 * SECOND))
    yield "return.settled", drop(of(viewer, "displayed", CALM + 2 * SECOND, 2300 * MS))
    yield "return.leaders", add(*[replace(first("led", 0), at=CALM + 2 * SECOND)] * 2)
    yield "join.late", drop(of(viewer, "displayed", start, 4 * SECOND))
    yield "join.evicted", add(replace(shown, name="refused"))
    yield "join.explicit", add(replace(shown, name="refused", count=2))
    yield "join.stranded", add(replace(shown, name="refused"))
    seat = first("admitted", 0, viewer=viewer)
    yield "join.unseated", Damage(drop(of(viewer, "admitted", seat.at + 1, run.end))).add(
        replace(seat, name="released", at=CALM))
    yield "join.refusals", add(replace(shown, name="refused"))
    yield "join.refusals", damage.renote("run_start", refusals_required=True)
    yield "join.min_admitted", damage.renote("run_start", min_admitted=[{"at_us": CALM, "count": len(run.viewers) + 1}])
    yield "join.max_viewers", damage.renote("relay", max_viewers=2)
    yield "no_hiding.catch_up", damage.delay(of(viewer, "displayed", 0, run.end), SECOND)
    yield "no_hiding.delay", damage.delay(of(viewer, "displayed", CALM, run.end), SECOND)
    yield "no_hiding.frame_rate", drop(lambda each: each.name == "displayed" and each.frame[2] % 2 == 0)
    old_frame = first("made", CALM - 3 * SECOND).frame
    yield "no_hiding.distance", damage.change(first("made", kind="spine"), reference=old_frame)
    yield "seats.kept", drop(of(orphan, "displayed", KILL + SECOND, run.end))
    yield "masked.gap", drop(of(orphan, "displayed", KILL, 520 * MS))
    yield "masked.shared_key", add(replace(needless_key, kind="shared_key"))
    yield "masked.from_key", damage.change(first("confirmed", viewer=viewer, kind="spine"), kind="join_key")
    yield "sound.masked", drop(of(viewer, "played", CALM, 600 * MS))


def main() -> int:
    records, _ = load(__doc__)
    run = Run(records, 0)
    if broken := judge(run).broken:
        sys.exit(f"the run breaks {', '.join(broken)} as it is")
    viewer = next(each.id for each in run.covered if not each.note["witness"])
    unseen = 0
    for kinds in (safety_damage, timing_damage):
        for rule, damaged in kinds(Damage(records), run, viewer):
            is_seen = rule in judge(Run(damaged, 0)).broken
            print("seen  " if is_seen else "UNSEEN", rule, flush=True)
            unseen += not is_seen
    return 1 if unseen else 0


if __name__ == "__main__":
    sys.exit(main())
