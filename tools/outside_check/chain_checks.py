"""Checks 1 and 2: nothing is sent before its reference is confirmed, and every picture verifies along a chain."""

from collections import defaultdict
from itertools import pairwise

from records import KEYS, NEVER, FrameId
from run import Run
from verdict import Verdict
from viewers import Viewer


def check_references(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    confirmed = {each.frame: each.at for each in reversed(viewer.named["confirmed"])}
    sent = {(each.node, each.frame) for each in viewer.named["sent"]}
    heard: dict[int, set[FrameId]] = defaultdict(set)

    def describe() -> str:
        return f"{viewer.name}: {each.name} {each.kind} {each.frame[1:3]} at {each.node}"

    for each in viewer.events:
        if each.at > run.end:
            continue
        if each.name == "heard":
            heard[each.log].add(each.frame)
            verdict.expect("references.said", confirmed.get(each.frame, NEVER) <= each.at + run.clock_error, each.at,
                           describe)
        elif each.name in ("heard_withdrawal", "released"):
            heard[each.log].clear()
        elif each.name in ("sent", "received"):
            made = run.stream.making(each.frame, each.kind)
            was_sent = each.name == "sent" or (f"relay-{each.relay}", each.frame) in sent
            verdict.expect("references.known", made is not None and was_sent, each.at, describe)
            if made and made.kind not in KEYS:
                slack = run.clock_error if each.name == "sent" else 0
                verdict.expect("references.confirmed", confirmed.get(made.reference, NEVER) <= each.at + slack,
                               each.at, describe)
                if each.name == "sent":
                    verdict.expect("references.heard", made.reference in heard[each.log], each.at, describe)


def check_pictures(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    held: set[FrameId] = set()
    verified: set[FrameId] = set()
    runs_shown: dict[tuple[str, int], FrameId] = {}

    def describe() -> str:
        return f"{viewer.name}: {each.name} {each.frame[1:3]}"

    for each in viewer.events:
        if each.name == "withdrew":
            held.clear()
        elif each.name in ("confirmed", "displayed"):
            made = run.stream.made.get(each.frame)
            verdict.expect("checksums.match", made is not None and made.checksum == each.checksum, each.at, describe)
            if each.name == "confirmed":
                is_key = each.kind in KEYS and run.stream.making(each.frame, each.kind) is not None
                if is_key or (made and made.reference == each.reference and each.reference in held):
                    held.add(each.frame)
                    verified.add(each.frame)
            else:
                goes_back = any(run.stream.is_of_earlier_run(each.frame, shown) for shown in runs_shown.values())
                verdict.expect("checksums.run_order", not goes_back, each.at, describe)
                runs_shown[each.frame[:2]] = each.frame
            verdict.expect("checksums.chain", each.frame in (held if each.name == "confirmed" else verified),
                           each.at, describe)


def check_capture_order(run: Run, viewer: Viewer, verdict: Verdict) -> None:
    """A later term makes a higher id, and need not make a later picture."""
    shown = [each for each in viewer.events if each.name == "displayed"]
    for earlier, later in pairwise(shown):
        if earlier.frame[0] == later.frame[0]:
            back = earlier.frame[2] - later.frame[2]
            # Two leaders may give one moment different numbers.
            times = [run.stream.captures.get(each.frame[:3]) for each in (earlier, later)]
            is_later = times[0] is not None and times[1] is not None and times[1] >= times[0]
            verdict.expect("checksums.capture_order", back <= 0 or is_later, later.at,
                           lambda: f"{viewer.name} goes back {back} captures to {later.frame[1:3]}")


def check_takeovers(run: Run, verdict: Verdict) -> None:
    known: dict[int, set[FrameId]] = defaultdict(set)
    verified: dict[int, set[FrameId]] = defaultdict(set)

    def describe() -> str:
        return f"{each.node}: {each.name} {each.frame[1:3]} from {each.reference[1:3]}"

    for each in run.server_events:
        if each.name not in ("made", "verified"):
            continue
        made = run.stream.made.get(each.frame)
        verdict.expect("checksums.match", made is not None and made.checksum == each.checksum, each.at, describe)
        if each.kind == "checkpoint":
            verdict.expect("checksums.chain", (each.frame, each.checksum) in run.stream.checkpoints, each.at, describe)
        elif each.kind not in KEYS:
            crosses = each.name == "made" and each.frame[1] != each.reference[1]
            verdict.expect("checksums.takeover" if crosses else "checksums.chain",
                           each.reference in (verified if crosses else known)[each.log], each.at, describe)
        known[each.log].add(each.frame)
        if each.name == "verified":
            verified[each.log].add(each.frame)


def check(run: Run, verdict: Verdict) -> None:
    check_takeovers(run, verdict)
    for viewer in run.viewers.values():
        check_references(run, viewer, verdict)
        check_pictures(run, viewer, verdict)
        check_capture_order(run, viewer, verdict)
