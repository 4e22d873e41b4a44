"""Checks 5, 8 and 12, and the first clause of 6: how soon, how often and how late a viewer has pictures."""

from bisect import bisect_left, bisect_right
from collections.abc import Set

from faults import Block, spans_of
from records import KEYS, MS, NEVER, SECOND, FrameId
from run import Run
from spans import Span, covered, touches, union, without
from verdict import Verdict
from viewers import FRESH, Viewer


def touching(blocks: list[Block], start: int, end: int) -> list[Block]:
    return [block for block in blocks if block.start <= end and start <= block.end]


def is_severe(blocks: list[Block], viewer: Viewer) -> bool:
    return any(each.is_severe for each in blocks) or covered(spans_of(blocks), -NEVER, viewer.end) > 1300 * MS


def check_gaps(run: Run, viewer: Viewer, blocks: list[Block], rules: tuple[str, str], verdict: Verdict) -> list[Span]:
    """Gives the gaps that check 6 applies to."""
    waits = []
    for start, end in viewer.gaps:
        near = touching(blocks, start, end)
        if near and is_severe(near, viewer):
            waits.append((start, end))
            answer = min(viewer.answer_after(start), viewer.end)
            limit, since = run.join_limits[viewer.id] + 1500 * MS, start
            for block in sorted(near, key=lambda each: each.start):
                if block.start <= since + limit:
                    since = max(since, block.start if block.is_endless else block.end)
            verdict.expect(rules[1], answer - since <= limit, start,
                           lambda: f"{viewer.name} waits {(answer - since) // MS} ms after its block")
        else:
            net = end - start - (covered(spans_of(near), start, end) if near else 0)
            verdict.expect(rules[0], net <= 500 * MS, start,
                           lambda: f"{viewer.name}: {net // MS} ms net, {(end - start) // MS} ms raw")
    return waits


def counter_losses(run: Run, viewer: Viewer) -> list[int]:
    """When the relay that counted it was killed, or began to be blocked for 1,500 ms."""
    times = set()
    for member in run.views.of_viewer[viewer.id]:
        cuts = [(each.start, each.end) for each in run.faults.of_servers
                if each.cuts_viewer(viewer.number, member.relay)]
        cuts += [(each.start, each.end) for encoder in run.faults.encoders
                 for each in run.faults.path_blocks(member.relay, encoder)
                 if run.stream.leader_at(each.start) == encoder]
        long_cuts = [(start, end) for start, end in union(cuts, 150 * MS) if end - start >= 1500 * MS]
        times |= {start for start, _ in long_cuts + run.views.losses(member.relay, 1500 * MS)
                  if member.start <= start + 1500 * MS and start <= member.end}
    return sorted(times)


def check_keys_sent(run: Run, viewer: Viewer, waits: list[Span], verdict: Verdict) -> list[Span]:
    """Gives the times in which it could rightly ask for a key."""
    reasons = [(each.at, min(viewer.picture_after(each.at), viewer.end)) for each in viewer.named["asked"]] + waits
    confirmed = [each.at for each in viewer.named["confirmed"] if each.kind in KEYS]
    # The one key after a loss is the first that arrives whole.
    reasons += [(lost, next((at for at in confirmed if at > lost + 100 * MS), viewer.end))
                for lost in counter_losses(run, viewer)]
    keys = {each.frame: each for each in reversed(viewer.named["sent"]) if each.kind == "join_key"}
    for key in keys.values():
        if viewer.picture_after(-NEVER) < key.at <= viewer.end:
            verdict.expect("recovery.key_sent", touches(reasons, key.at - run.clock_error, key.at + run.clock_error),
                           key.at, lambda: f"{viewer.name} gets a key from {key.node}")
    return reasons


def check_keys_caused(run: Run, reasons: list[Span], owed: Set[FrameId], verdict: Verdict) -> None:
    """No record ties a key to a viewer, so a key fails only if nobody had a reason to ask for it."""
    reasons = reasons + [(each.events[0].at, each.end) for each in run.viewers.values()
                         if each.events and not each.is_covered]
    for_standby = {each.frame for each in run.named["verified"] if each.kind == "join_key"}
    for key in run.stream.join_keys.values():
        if 0 <= key.at <= run.end:
            verdict.expect("recovery.key_caused", key.frame in for_standby or key.frame in owed or touches(
                reasons, key.at - 4 * SECOND, key.at), key.at, lambda: f"nobody was owed the key {key.frame[1:3]}")


def check_pace(viewer: Viewer, blocks: list[Block], waits: list[Span], promise: str, verdict: Verdict) -> None:
    blocked = union(spans_of(blocks))
    excused = blocked + waits
    for resumed in {viewer.times[0], *(viewer.picture_after(end) for _, end in blocked)} - {NEVER}:
        deadline = resumed + 4 * SECOND
        pictures = viewer.pictures[bisect_left(viewer.times, resumed):bisect_right(viewer.times, deadline)]
        late = [each.at for each in pictures if each.at - each.captured > FRESH]
        excused.append((resumed, max(late, default=resumed)))
        if deadline <= viewer.end and not touches(blocked, resumed + 1, deadline):
            verdict.expect(f"{promise}.catch_up", len(late) < len(pictures), resumed,
                           lambda: f"{viewer.name} is still behind after 4 s")
    watched = without(viewer.times[0], viewer.end, excused)
    pictures = [each for start, end in watched
                for each in viewer.pictures[bisect_right(viewer.times, start):bisect_right(viewer.times, end)]]
    duration = sum(end - start for start, end in watched)
    if duration >= SECOND:
        rate = (len(pictures) + len(watched)) * SECOND / duration
        verdict.expect(f"{promise}.frame_rate", rate >= (28 if viewer.note["witness"] else 20), viewer.times[0],
                       lambda: f"{viewer.name} shows {rate:.1f} frames a second")
        late = [each.at for each in pictures if each.at - each.captured > FRESH]
        verdict.expect(f"{promise}.delay", len(late) <= len(pictures) / 100, min(late, default=0),
                       lambda: f"{viewer.name} shows {len(late)} of {len(pictures)} frames over 1 s late")


def check_distance(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    unsettled = union((start, end + 5 * SECOND) for start, end in spans_of(viewer.blocks))
    for each in viewer.named["sent"]:
        made = run.stream.made.get(each.frame)
        if made and each.kind not in KEYS and not touches(unsettled, each.at, each.at):
            distance, reference = made.frame[2] - made.reference[2], run.stream.made.get(made.reference, made)
            holds = distance < 60 or any(fault.node in (made.node, reference.node)
                                         for fault in run.faults.during(reference.at, made.at))
            verdict.expect("no_hiding.distance", holds, each.at, lambda: f"{viewer.name}: {distance} captures back")


def check_unbroken(viewer: Viewer, waits: list[Span], verdict: Verdict) -> None:
    """A key of a picture that it holds already leaves its chain as it was."""
    roots: dict[FrameId, FrameId] = {}
    for each in viewer.named["confirmed"]:
        roots.setdefault(each.frame, each.frame if each.kind in KEYS else roots.get(each.reference, each.frame))
    returning = [(start, end + 4 * SECOND) for start, end in waits]
    for before, picture in zip(viewer.pictures, viewer.pictures[1:]):
        holds = roots.get(before.frame) == roots.get(picture.frame) or touches(returning, picture.at, picture.at)
        verdict.expect("masked.from_key", holds, picture.at, lambda: f"{viewer.name} goes on from a key")


def check(run: Run, verdict: Verdict, owed: Set[FrameId] = frozenset()) -> None:
    """`owed` are the keys that joiners asked for who are not in the records."""
    is_masked = run.setting.get("masked", False)
    reasons = []
    for viewer in run.covered:
        waits = check_gaps(run, viewer, viewer.blocks, ("recovery.gap", "return.late"), verdict)
        reasons += check_keys_sent(run, viewer, waits, verdict)
        if not viewer.pictures:
            continue
        check_pace(viewer, viewer.blocks, waits, "no_hiding", verdict)
        check_distance(run, viewer, verdict)
        if is_masked:
            waits = check_gaps(run, viewer, viewer.own_blocks, ("masked.gap", "masked.late"), verdict)
            check_pace(viewer, viewer.own_blocks, waits, "masked", verdict)
            check_unbroken(viewer, waits, verdict)
    check_keys_caused(run, reasons, owed, verdict)
    if is_masked:
        for index, key in enumerate(each for each in run.named["made"] if each.kind == "shared_key"):
            verdict.expect("masked.shared_key", index == 0, key.at, lambda: f"{key.node} makes another shared key")
