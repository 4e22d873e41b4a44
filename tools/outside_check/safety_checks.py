"""Checks 1 to 4 for one life, and its share of the seats."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate, pairwise

from fleet import Membership, name_of, picture_of, run_of
from fleet_checks import LEASE, Counts
from life import CONFIRMED, DISPLAYED, HEARD, HEARD_WITHDRAWAL, RECEIVED, SENT, WITHDREW, Life
from spans import MS, NEVER, SECOND, join, touching, without

SEAT_SAMPLE = 100 * MS

# A declaration that counted the viewer: its time and frame, the report's time, and the membership.
Count = tuple[int, int, int, Membership]


def check_gate(life: Life) -> None:
    frames, error = life.fleet.frames, life.fleet.clock_error
    heard: dict[int, set[int]] = defaultdict(set)
    sent, received = set(), []
    for at, code, log, relay, frame, is_key, _ in life.timeline:
        if code == HEARD:
            heard[log].add(frame)
        elif code == HEARD_WITHDRAWAL:
            heard[log].clear()
        elif code in (SENT, RECEIVED) and not is_key:
            reference = frames[frame].reference if frame in frames else None
            confirmed = NEVER if reference is None else life.confirmed.get(reference, NEVER)
            if code == RECEIVED:
                received.append((at, relay, frame))
                if confirmed > at:
                    life.fail("references.received", at, name_of(frame))
                continue
            sent.add((relay, frame))
            if reference not in heard[log]:
                life.fail("references.unheard", at, f"{name_of(frame)} from relay {relay}")
            if confirmed > at + error:
                life.fail("references.unconfirmed", at, f"{name_of(frame)} from relay {relay}")
    for at, relay, frame in received:
        if (relay, frame) not in sent:
            life.fail("references.unsent", at, f"{name_of(frame)} from relay {relay}")
    life.verdict.tally("frames sent", len(sent))


def check_chains(life: Life) -> list[int]:
    """Returns the times at which the picture went on from a key, the first picture aside."""
    held: set[int] = set()
    keyless: set[int] = set()
    restarts, newest_run = [], -1
    for at, code, _, _, frame, is_key, matches in life.timeline:
        if code == WITHDREW:
            held.clear()
        if code not in (CONFIRMED, DISPLAYED):
            continue
        if not matches:
            life.fail("checksums.differs", at, name_of(frame))
        elif code == CONFIRMED:
            reference = life.fleet.frames[frame].reference
            if not is_key and reference not in held:
                life.fail("checksums.chain", at, name_of(frame))
            held.add(frame)
            if newest_run < 0 or (not is_key and reference in keyless):
                keyless.add(frame)
        else:
            if frame not in held:
                life.fail("checksums.unverified", at, name_of(frame))
            if run_of(frame) < newest_run:
                life.fail("checksums.earlier_run", at, name_of(frame))
            newest_run = max(newest_run, run_of(frame))
            if frame not in keyless:
                restarts.append(at)
                keyless |= held
    return restarts


def check_counts(life: Life, counts: Counts) -> None:
    fleet, error = life.fleet, life.fleet.clock_error
    counted = sorted(((at, frame, reported, m) for m in fleet.memberships[life.viewer]
                      for at, frame, view, reported in counts.of_session[m.session]
                      if m.first_view <= view < m.end_view), key=lambda count: count[0])
    times = list(life.confirmed.values())
    newest = list(accumulate(life.confirmed, lambda highest, frame: max(highest, frame), initial=0))
    for at, frame, reported, membership in counted:
        relay = fleet.sessions[membership.session].relay
        limit = LEASE + fleet.round_trip(relay) + error
        if life.confirmed.get(frame, NEVER) > at + error:
            life.fail("common.unconfirmed", at, f"{name_of(frame)} at relay {relay}")
        trail = at - fleet.superseded.get(picture_of(newest[bisect_right(times, at + error)]), 0)
        if trail > limit + life.note["round_trip_us"]:
            life.fail("membership.trails", at, f"by {trail // MS} ms at relay {relay}")
        if at - reported > limit:
            life.fail("membership.lost_relay", at, f"relay {relay} last reported {(at - reported) // MS} ms before")
    life.verdict.tally("counts", len(counted))
    check_rejoining(life, counts, counted)
    if life.note["covered"]:
        check_is_member(life, counts, [count[0] for count in counted])


def check_rejoining(life: Life, counts: Counts, counted: list[Count]) -> None:
    memberships = life.fleet.memberships[life.viewer]
    for old in memberships:
        relay = life.fleet.sessions[old.session].relay
        for lost, back in counts.losses[relay]:
            active = [m for m in memberships if m.start <= lost <= m.end]
            vouched = any(by == relay and old.start <= at <= lost + LEASE for at, by in life.handovers)
            if active != [old] or vouched:
                continue
            again = next(((at, m) for at, _, reported, m in counted
                          if (m.start > lost and life.fleet.sessions[m.session].relay != relay)
                          or reported >= min(back, lost + LEASE)), None)
            if again:
                life.verdict.tally("rejoins")
                if not any(lost - life.fleet.clock_error <= at <= again[0] for at in life.keys_confirmed):
                    life.fail("membership.keyless", again[0], f"relay {relay} was lost {(again[0] - lost) // MS} ms "
                              f"before, and relay {life.fleet.sessions[again[1].session].relay} counts it")


def check_is_member(life: Life, counts: Counts, counted: list[int]) -> None:
    if not life.pictures:
        return
    shown = [at for at, _, _ in life.pictures]
    upsets = [block.bounded for block in life.while_seated(life.blocks.of_reports)]
    upsets += [(a, b) for a, b in pairwise([0, *shown, NEVER]) if b - a > 500 * MS]
    member = [(m.start, m.end + life.fleet.clock_error) for m in life.fleet.memberships[life.viewer]]
    for start, end in without(shown[0], shown[-1], [(a, b + 5 * SECOND) for a, b in upsets]):
        for a, b in without(start, end, member):
            life.fail("membership.not_member", a, f"for {(b - a) // MS} ms")
        marks = [start, *counted[bisect_left(counted, start):bisect_right(counted, end)], end]
        for a, b in pairwise(marks):
            missed = counts.times[bisect_right(counts.times, a):bisect_left(counts.times, b)]
            if missed and missed[-1] - missed[0] > 1500 * MS:
                life.fail("membership.left_out", missed[0], f"of {len(missed)} declarations in a row")


def count_seats(life: Life) -> None:
    seats = {relay: join(spans) for relay, spans in life.seats.items()}
    for relay, spans in seats.items():
        table = life.verdict.table(f"seats at {relay}")
        for start, end in spans:
            rivals = {other: touching(theirs, start, end) for other, theirs in seats.items() if other != relay}
            rivals = {other: theirs for other, theirs in rivals.items() if theirs}
            for at in range(start - start % SEAT_SAMPLE + SEAT_SAMPLE, min(end, life.fleet.end), SEAT_SAMPLE):
                own = life.bytes.get((relay, at // SECOND), 0)
                others = [life.bytes.get((other, at // SECOND), 0) for other, theirs in rivals.items()
                          if touching(theirs, at, at)]
                table[at] += own / (own + sum(others)) if own + sum(others) else 1 / (1 + len(others))
    for demand in life.fleet.run["min_admitted"]:
        if any(demand["at_us"] - SECOND <= at <= demand["at_us"] for at, _, _ in life.pictures):
            life.verdict.table("served")[demand["at_us"]] += 1
