"""Checks 7 and 11: joiners get an answer, relays keep to their seats, and a fault takes nobody's seat."""

from collections import Counter, defaultdict

from faults import Fault, spans_of
from records import MS, NEVER, SECOND, relay_node
from run import Run
from spans import Span, covered, touches, union
from verdict import Verdict
from viewers import FRESH, Viewer

SAMPLE = 100 * MS
NO_KEY = 6  # The one refusal that a viewer finds for itself.


def is_watching(viewer: Viewer, at: int) -> bool:
    return at < viewer.end and viewer.picture_after(at - SECOND) <= at and not touches(viewer.refusals, at, at)


def excuses(viewer: Viewer) -> list[Span]:
    """For an eviction."""
    return spans_of([each for each in viewer.blocks if not each.is_slow])


def check_answers(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    for ask in viewer.named["asked"]:
        answer = min(viewer.answer_after(ask.at), viewer.end)
        # A block that never ends would excuse any wait, so it earns only the 1,500 ms of check 6.
        endless = covered(spans_of([each for each in viewer.blocks if each.is_endless]), ask.at, answer)
        ending = covered(spans_of([each for each in viewer.blocks if not each.is_endless]), ask.at, answer)
        wait, limit = answer - ask.at - ending - min(endless, 1500 * MS), run.join_limits[viewer.id]
        verdict.expect("join.late", wait <= limit, ask.at,
                       lambda: f"{viewer.name} waits {wait // MS} ms net, and J is {limit // MS}")
    for refused, _ in viewer.refusals:
        last = max((at for at in viewer.times if at <= refused), default=NEVER)
        if last != NEVER and not any(last < earlier < refused for earlier, _ in viewer.refusals):
            verdict.expect("join.evicted", touches(excuses(viewer), last - SECOND, refused), refused,
                           lambda: f"{viewer.name} was watching, and is refused")


def check_grounds(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    """A refusal excuses a wait, so the viewer's word for it is not enough."""
    told = [each.at - run.clock_error for each in viewer.named["turned_away"] + viewer.named["redirected"]]
    for refusal in viewer.named["refused"]:
        at = refusal.at
        if refusal.count != NO_KEY:
            verdict.expect("join.explicit", any(at - 10 * SECOND <= each <= at for each in told), at,
                           lambda: f"{viewer.name} holds a refusal that no relay gave")
        seats = {each.relay: each.name for each in viewer.events
                 if each.name in ("welcomed", "parted") and each.at <= at}
        if "welcomed" in seats.values():
            is_live = any(at - 5 * SECOND < each.at <= at and each.at - each.captured < FRESH - run.clock_error
                          for each in viewer.pictures)
            verdict.expect("join.stranded", not is_live, at,
                           lambda: f"{viewer.name} has a seat and a recent live picture, and is refused")


def check_refusals(run: Run, verdict: Verdict) -> None:
    refusals = sorted((start, each.name) for each in run.covered for start, _ in each.refusals if start <= run.end)
    if run.setting["refusals_required"]:
        verdict.expect("join.refusals", any(each.refusals for each in run.viewers.values()), 0, lambda: "none came")
    elif not run.setting.get("refusals_optional"):
        verdict.expect("join.refusals", not refusals, refusals[0][0] if refusals else 0,
                       lambda: f"{refusals[0][1]} is refused, the first of {len(refusals)} refusals")
    for demand in run.setting["min_admitted"]:
        count = sum(is_watching(each, demand["at_us"]) for each in run.viewers.values())
        verdict.expect("join.min_admitted", count >= demand["count"], demand["at_us"], lambda: f"only {count} watch")


def seats_of(run: Run, viewer: Viewer) -> list[tuple[str, int, int]]:
    seats = []
    for seat in viewer.named["admitted"]:
        ends = [each.at for each in viewer.named["released"] if each.log == seat.log and each.at >= seat.at]
        seats.append((seat.node, seat.at, min(run.end, run.faults.death_after(seat.node, seat.at), *ends)))
    return seats


def check_moves(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    """A relay may shed a viewer that is watching, but only to a seat that it already has."""
    seats = [(start - run.clock_error, end) for _, start, end in seats_of(run, viewer)]
    for release in viewer.named["released"]:
        at = release.at
        if is_watching(viewer, at + run.clock_error) and not touches(excuses(viewer), at - SECOND, at):
            verdict.expect("join.unseated", any(start <= at < end for start, end in seats), at,
                           lambda: f"{viewer.name} loses its only seat, at {release.node}")


def check_capacity(run: Run, verdict: Verdict) -> None:
    taken: dict[tuple[str, int], float] = defaultdict(float)
    for viewer in run.viewers.values():
        sent: Counter[tuple[str, int]] = Counter()
        for each in viewer.named["sent"]:
            sent[each.node, each.at // SECOND] += each.size
        seats = seats_of(run, viewer)
        for at in range(0, run.end, SAMPLE):
            shares = {relay: sent[relay, at // SECOND] for relay, start, end in seats if start <= at < end}
            total = sum(shares.values())
            for relay, size in shares.items():
                taken[relay, at] += size / total if total else 1 / len(shares)
    limits = {relay_node(relay): note["max_viewers"] for relay, note in run.relays.items()}
    for (relay, at), count in taken.items():
        verdict.expect("join.max_viewers", count <= limits[relay] + 1e-6, at, lambda: f"{relay} seats {count:.2f}")


def seats_suffice(run: Run, at: int) -> bool:
    lost = tuple(each for each in run.faults.of_servers if each.end == NEVER and each.start <= at)
    if not lost:
        return True
    left = run.faults.routed_relays(lost)
    seats = sum(note["max_viewers"] for relay, note in run.relays.items() if relay_node(relay) in left)
    return bool(seats >= sum(is_watching(each, max(fault.start for fault in lost)) for each in run.viewers.values()))


def check_seat_kept(run: Run, lives: list[Viewer], faults: list[Fault], aside: list[Span], verdict: Verdict) -> None:
    """Follows one student through reloads."""
    wait = max(run.join_limits[each.id] for each in lives) + 1500 * MS + lives[0].note.get("retry_us", 4 * SECOND)
    aside = aside + spans_of(lives[0].own_blocks)
    refusals = [start for each in lives for start, _ in each.refusals]
    for start, end in union(((each.start, each.start if each.end == NEVER else each.end) for each in faults), wait):
        if end - start > 30 * SECOND or not any(is_watching(each, start) for each in lives):
            continue
        deadline = end + wait
        for first, last in union(aside):
            deadline += max(0, last - max(first, end)) if first < deadline else 0
        is_back = any(not any(at <= refused <= at + 5 * SECOND for refused in refusals)
                      for each in lives for at in each.times if end <= at <= deadline)
        if is_back or (deadline <= lives[-1].end and seats_suffice(run, deadline)):
            verdict.expect("seats.kept", is_back, start, lambda: f"{lives[0].name} is out at {deadline / SECOND} s")


def check(run: Run, verdict: Verdict) -> None:
    check_refusals(run, verdict)
    check_capacity(run, verdict)
    students: dict[int, list[Viewer]] = defaultdict(list)
    for viewer in run.covered:
        check_answers(run, viewer, verdict)
        check_grounds(run, viewer, verdict)
        check_moves(run, viewer, verdict)
        students[viewer.number].append(viewer)
    faults = run.faults.of_servers
    brief = [each for each in faults if each.kind != "kill" and each.end - each.start <= 1300 * MS]
    for lives in students.values():
        lives.sort(key=lambda each: each.end)
        check_seat_kept(run, lives, faults, [], verdict)
        if brief:
            check_seat_kept(run, lives, [each for each in faults if each not in brief],
                            [(each.start, each.end) for each in brief], verdict)
