"""Checks 5 to 8, for covered viewers."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from run_record import Event, Finding, Findings, Run, relay_of
from watches import Block, Span, Watch, merged, overlap


class Gap(NamedTuple):
    start: float
    end: float
    blocks: list[Block]
    hard: bool


def join_bound(run: Run, watch: Watch, start: float, end: float) -> float:
    """J, by the last key that the viewer was sent in this span."""
    sent = [run.keys[event.frame, event.kind].size for event in watch.key_events
            if event.name == "sent" and start <= event.at <= end and (event.frame, event.kind) in run.keys]
    key_ms = sent[-1] * 8 / (watch.profile["downlink_mbps"] * 1000) if sent else 0
    return float(2500 + 3 * watch.profile["round_trip_us"] / 1000 + key_ms)


def gaps_of(run: Run, watch: Watch) -> Iterator[Gap]:
    for picture, end in zip(watch.pictures, [later.at for later in watch.pictures[1:]] + [watch.end]):
        # A hard block can be over before the pictures that were ahead of it have all been shown.
        captured = run.captured[picture.frame]
        blocks = [block for block in watch.touching(captured, end)
                  if block.end > picture.at or (block.hard and block.start >= captured)]
        length = sum(block.end - block.start for block in blocks)
        yield Gap(picture.at, end, blocks, length > 1300 or any(block.hard for block in blocks))


def recovery_and_return(run: Run, watch: Watch, gaps: list[Gap]) -> Findings:
    for start, end, blocks, hard in gaps:
        if end - start <= 500:
            continue
        kinds = sorted({block.fault.kind for block in blocks})
        if not hard and watch.net(start, end) > 500:
            yield Finding("recovery.gap", start, f"{watch.label}: {watch.net(start, end):.0f} ms net {kinds}")
        if hard:
            answer = min([at for at in watch.times("refused") if at >= start] + [end])
            over = max(block.fault.start if math.isinf(block.fault.end) else block.fault.end
                       for block in blocks)
            if answer - over > join_bound(run, watch, start, answer) + 1500:
                yield Finding("return.late", start, f"{watch.label}: {answer - over:.0f} ms after {kinds}")


def own_keys(run: Run, watch: Watch, gaps: list[Gap]) -> Findings:
    """A hard block earns keys until the viewer is next promoted with one, and nothing else earns any."""
    keyed = [event.at for event in watch.key_events if event.name == "confirmed"]
    promotions = watch.times("promoted")
    excuses = [(gap.start, gap.end) for gap in gaps if gap.hard]
    excuses += [(block.start, block.end) for block in watch.blocks if block.hard]
    seen = set()
    for event in watch.key_events:
        if event.name != "sent" or event.kind != "join_key" or event.frame in seen:
            continue
        seen.add(event.frame)
        if not watch.pictures or not watch.pictures[0].at < event.at < watch.end:
            continue
        ends = [end for start, end in excuses if start <= event.at]
        key = min((at for at in keyed if at > max(ends, default=math.inf)), default=math.inf)
        if not ends or any(key < at < event.at for at in promotions):
            yield Finding("recovery.own_key", event.at, f"{watch.label} from {event.node}")


def joins(run: Run, watch: Watch, gaps: list[Gap]) -> Findings:
    answers = sorted(watch.times("refused") + [picture.at for picture in watch.pictures] + [watch.end])
    for asked in watch.times("asked"):
        answer = next((at for at in answers if at >= asked), asked)
        bound = join_bound(run, watch, asked, answer)
        hard = [block.end for block in watch.touching(asked, answer) if block.hard]
        if watch.net(asked, answer) > bound:
            clause = "slow"
            if hard and answer - max(hard) <= bound + 1500:
                clause = "interrupted"
            yield Finding(f"join.{clause}", asked,
                          f"{watch.label}: {watch.net(asked, answer):.0f} ms net, J is {bound:.0f}")
    for at in watch.times("refused"):
        if any(gap.start < at <= gap.end and not gap.hard for gap in gaps):
            yield Finding("join.evicted", at, watch.label)


def seats(run: Run) -> Findings:
    seated: dict[int, set[str]] = defaultdict(set)
    for event in run.named("admitted", "released"):
        if event.name == "released":
            seated[event.log].discard(event.viewer)
            continue
        seated[event.log].add(event.viewer)
        if len(seated[event.log]) > run.site(relay_of(event))["max_viewers"]:
            yield Finding("join.overfull", event.at, f"{event.node} seats {len(seated[event.log])}")
    checks = run.scenario["checks"]
    refusals = run.named("refused")
    if checks["refusals"] == "required" and not refusals:
        yield Finding("join.no_refusal", run.end, "nobody was refused")
    for event in refusals if checks["refusals"] == "none" else ():
        yield Finding("join.refused", event.at, f"{run.label(event.viewer)}, reason {event.amount}")
    for floor in checks.get("min_admitted", []):
        at = floor["at_s"] * 1000
        served = {event.viewer for event in run.named("displayed") if at - 1000 <= event.at <= at}
        if len(served) < floor["count"]:
            yield Finding("join.min_admitted", at, f"{len(served)} of {floor['count']}")


def no_hiding(run: Run, watch: Watch, gaps: list[Gap]) -> Findings:
    def late(picture: Event) -> bool:
        return picture.at - run.captured[picture.frame] > 1000

    pictures = watch.pictures
    if not pictures:
        return
    unjudged: list[Span] = [(block.start, block.end) for block in watch.blocks]
    unjudged += [(gap.start, gap.end) for gap in gaps if gap.hard]
    starts = {bisect_right(pictures, end - 0.001, key=lambda shown: shown.at) for _, end in merged(unjudged)}
    for index in sorted(({0} | starts) - {len(pictures)}):
        start = pictures[index].at
        live = next((picture.at for picture in pictures[index:] if not late(picture)), watch.end)
        if watch.net(start, live) > 4000:
            yield Finding("no_hiding.catch_up", start, f"{watch.label}: {live - start:.0f} ms")
        unjudged.append((start, live))
    unjudged = merged(unjudged)
    judged = [picture for picture in pictures if not any(low <= picture.at < high for low, high in unjudged)]
    seconds = (watch.end - pictures[0].at - overlap(unjudged, pictures[0].at, watch.end)) / 1000
    if seconds >= 2 and len(judged) < seconds * (28 if watch.profile["witness"] else 20):
        yield Finding("no_hiding.fps", pictures[0].at, f"{watch.label}: {len(judged) / seconds:.1f}")
    slow = [picture for picture in judged if late(picture)]
    if len(slow) > len(judged) / 100:
        yield Finding("no_hiding.delay", slow[0].at, f"{watch.label}: {len(slow)} of {len(judged)} late")
    for event in watch.timeline:
        made = run.made.get(event.frame)
        if event.name != "sent" or (event.frame, event.kind) in run.keys or not made:
            continue
        if made.frame[1] - made.reference[1] >= 60 and not watch.touching(event.at - 5000, event.at):
            span = (run.captured[made.reference], made.at)
            if not any(block.fault.target == "encoder" for block in watch.touching(*span)):
                yield Finding("no_hiding.old_reference", event.at, f"{watch.label}: frame {made.frame[1]}")


def needless_keys(run: Run, watches: list[Watch]) -> Findings:
    """Each key but an encoder's first follows a join, a hard block or an uncovered viewer's trouble."""
    needs = [(block.start, block.end) for watch in watches for block in watch.blocks if block.hard]
    needs += [(watch.timeline[0].at, watch.pictures[0].at if watch.pictures else watch.end)
              for watch in watches]
    needs += [(timeline[0].at, timeline[-1].at) for viewer, timeline in run.by_viewer.items()
              if not run.profiles[viewer]["covered"]]
    epochs = set()
    for key in run.keys.values():
        if key.frame[0] in epochs and not any(start <= key.at <= end + 4000 for start, end in needs):
            yield Finding("recovery.needless_key", key.at, key.kind)
        epochs.add(key.frame[0])


def timing(run: Run, watches: list[Watch]) -> Findings:
    yield from seats(run)
    yield from needless_keys(run, watches)
    for watch in watches:
        gaps = list(gaps_of(run, watch))
        for check in (recovery_and_return, own_keys, joins, no_hiding):
            yield from check(run, watch, gaps)
