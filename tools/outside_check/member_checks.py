"""Checks 3 and 4: a common frame is held by all who count, and the right viewers count."""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import accumulate

from faults import spans_of
from records import KEYS, MS, NEVER, SECOND, Event
from run import Run
from spans import Span, touches, union
from verdict import Verdict
from viewers import Viewer

Counts = list[tuple[Event, dict[str, Event]]]  # each declaration, and whom it counts through which report


def running_max(times: Iterable[int]) -> list[int]:
    """The latest among the first 0, 1, 2... of them."""
    return list(accumulate(times, max, initial=-NEVER))


def check_declarations(run: Run, verdict: Verdict) -> None:
    declared = {each.frame: each.at for each in reversed(run.named["common_declared"])}
    for citing in [*run.views.declarations, *run.views.reports.values()]:
        for citation in citing.cited:
            verdict.expect("common.cited", citation in run.views.reports, citing.event.at,
                           lambda: f"{citing.event.node} cites a report that nobody sent")
    for made in run.named["made"]:
        verdict.expect("common.slots", made.count <= 8, made.at, lambda: f"{made.count} references are kept")
        if made.kind == "anchor":
            verdict.expect("common.anchor", declared.get(made.reference, NEVER) <= made.at, made.at,
                           lambda: f"anchor {made.frame[1:3]} predicts from {made.reference[1:3]}")


def check_common_age(run: Run, verdict: Verdict) -> None:
    members = union((each.start, each.end) for session in run.views.in_session.values() for each in session)
    # A server that is lost for good would otherwise excuse the rest of the run.
    blocked = [(each.start, each.start + 4 * SECOND if each.end == NEVER else each.end)
               for each in run.faults.of_servers]
    declarations = run.named["common_declared"]
    times = [each.at for each in declarations]
    newest = running_max(run.stream.captures.get(each.frame[:3], -NEVER) for each in declarations)
    for at in range(0, run.end, 50 * MS):
        if touches(members, at, at) and not touches(blocked, at, at) and run.faults.routed_relays(
                run.faults.during(at, at)):
            age = at - newest[bisect_right(times, at)]
            verdict.expect("common.age", age < 4 * SECOND, at, lambda: f"the common frame is {age // MS} ms old")


def check_counted(run: Run, viewer: Viewer, counts: Counts, verdict: Verdict) -> None:
    confirmations = [each for each in viewer.named["confirmed"] if each.frame in run.stream.made]
    confirmed = {each.frame: each.at for each in reversed(confirmations)}
    times = [each.at for each in confirmations]
    newest = running_max(run.stream.made[each.frame].at for each in confirmations)
    for declaration, counted in counts:
        if viewer.id not in counted:
            continue
        report = counted[viewer.id]
        at, limit = declaration.at, run.lag_limit(report.node)
        verdict.expect("common.confirmed", confirmed.get(declaration.frame, NEVER) <= at + run.clock_error, at,
                       lambda: f"{viewer.name} at {report.node} lacks {declaration.frame[1:3]}")
        trail = at - run.stream.first_made_after(declaration.node, newest[bisect_right(times, at + run.clock_error)])
        verdict.expect("membership.trailing", trail <= limit + viewer.note["round_trip_us"], at,
                       lambda: f"{viewer.name} trails by {trail // MS} ms")
        verdict.expect("membership.lost_relay", at - report.at <= limit, at,
                       lambda: f"{viewer.name} counts by a report of {report.node}, {(at - report.at) // MS} ms old")


def drops(run: Run, viewer: Viewer) -> list[int]:
    """When it was dropped with its relay, and so owes a key."""
    members = run.views.of_viewer[viewer.id]
    times = set()
    for member in members:
        for start, _ in run.views.losses(member.relay, run.lag_limit(member.relay)):
            is_death = run.faults.death_after(member.relay, start) == start
            spare_time = start + (0 if is_death else 1500 * MS) + run.clock_error
            counts_elsewhere = any(other.relay != member.relay and other.start <= spare_time and other.end > start
                                   for other in members)
            if member.start <= start <= member.end and not counts_elsewhere:
                times.add(start)
    return sorted(times)


def is_sent_whole(run: Run, viewer: Viewer, key: Event, since: int) -> bool:
    made = run.stream.making(key.frame, key.kind)
    sent = sum(each.size for each in viewer.named["sent"]
               if (each.frame, each.kind) == (key.frame, key.kind) and since <= each.at <= key.at + run.clock_error)
    return made is not None and sent >= made.size


def check_rejoining(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    keys = [each for each in viewer.named["confirmed"] if each.kind in KEYS]
    for lost in drops(run, viewer):
        back = next((each for each in run.views.of_viewer[viewer.id] if each.start > lost), None)
        if back and back.start <= run.end:
            since, until = lost - run.clock_error, back.start + run.clock_error
            is_paid = any(since <= key.at <= until and is_sent_whole(run, viewer, key, since) for key in keys)
            verdict.expect("membership.key", is_paid, until,
                           lambda: f"{viewer.name} lost its relay at {lost / SECOND:.3f} s, and counts with no key")


def rejoining_spans(run: Run, viewer: Viewer) -> list[Span]:
    """From each drop until the scenario's `rejoin_s` is out, if it sets that."""
    rejoin = run.setting.get("rejoin_us", 0)
    spans = []
    for lost in drops(run, viewer) if rejoin else []:
        due = lost + rejoin
        for start, end in union(spans_of(viewer.own_blocks)):
            due += max(end - max(start, lost), 0) if start < due else 0
        spans.append((lost, due))
    return spans


def check_included(run: Run, viewer: Viewer, counts: Counts, verdict: Verdict) -> None:
    if not viewer.pictures:
        return
    unsettled = [*spans_of(viewer.blocks), (-NEVER, viewer.times[0]), (viewer.end, NEVER),
                 *(gap for gap in viewer.gaps if gap[1] - gap[0] > 500 * MS)]
    rejoining = rejoining_spans(run, viewer)
    memberships = union((each.start - run.clock_error, each.end) for each in run.views.of_viewer[viewer.id])
    # Its relay's first report of it may still be on its way for a lease.
    owing = [(lost, min([due, *(start + 1500 * MS for start, _ in memberships if start > lost)]))
             for lost, due in rejoining]
    unsettled = union([*owing, *((start, end + 5 * SECOND) for start, end in unsettled)])
    for lost, due in rejoining:
        if due < viewer.end and not touches(viewer.refusals, due, due):
            verdict.expect("membership.rejoin", any(lost < start <= due for start, _ in memberships), due,
                           lambda: f"{viewer.name} lost its relay at {lost / SECOND:.3f} s, and is no member yet")
    for at in range(0, viewer.end, 250 * MS):
        if not touches(unsettled, at, at):
            verdict.expect("membership.member", touches(memberships, at, at), at,
                           lambda: f"{viewer.name} is a member nowhere")
    for declaration, counted in counts:
        at = declaration.at
        if not touches(unsettled, at, at):
            watched = viewer.pictures[bisect_right(viewer.times, at) - 1].frame
            if watched[:2] == declaration.frame[:2]:
                verdict.expect("membership.counted", viewer.id in counted, at, lambda: f"{viewer.name} is left out")


def check(run: Run, verdict: Verdict) -> None:
    check_declarations(run, verdict)
    check_common_age(run, verdict)
    counts = [(each.event, run.views.counted(each)) for each in run.views.declarations if each.event.at <= run.end]
    for viewer in run.viewers.values():
        check_counted(run, viewer, counts, verdict)
        check_rejoining(run, viewer, verdict)
        if viewer.is_covered:
            check_included(run, viewer, counts, verdict)
