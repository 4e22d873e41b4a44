"""The checks that need no model of blocks or members: 1, 2, 9 and 10."""

import math
from collections import defaultdict
from itertools import pairwise

from run_record import KEY_KINDS, Finding, Findings, Frame, Run, relay_of


def references(run: Run) -> Findings:
    for viewer, timeline in run.by_viewer.items():
        heard: dict[int, set[Frame]] = defaultdict(set)
        sent = {(relay_of(event), event.frame) for event in timeline if event.name == "sent"}
        for event in timeline:
            if event.name == "heard":
                heard[event.log].add(event.frame)
            elif event.name in ("heard_withdrawal", "released"):
                heard[event.log].clear()
            if event.name not in ("sent", "received", "heard"):
                continue
            problem = ""
            if event.name == "heard":
                if run.first_confirmed.get((viewer, event.frame), math.inf) > event.at:
                    problem = "heard_unsaid"
            elif event.name == "received" and (event.relay, event.frame) not in sent:
                problem = "never_sent"
            elif (event.frame, event.kind) in run.keys:
                continue
            elif event.frame not in run.made:
                problem = "never_made"
            elif run.first_confirmed.get((viewer, run.made[event.frame].reference), math.inf) > event.at:
                problem = "unconfirmed"
            elif event.name == "sent" and run.made[event.frame].reference not in heard[event.log]:
                problem = "unheard"
            if problem:
                yield Finding(f"references.{problem}", event.at,
                              f"{run.label(viewer)}: {event.node} {event.name} frame {event.frame[1]}")


def checksums(run: Run) -> Findings:
    slots: dict[int, Frame] = {}
    for made in run.made.values():
        if made.kind == "shared_key":
            slots = dict.fromkeys(range(8), made.frame)
        elif slots.get(made.read_slot) != made.reference:
            yield Finding("checksums.slot", made.at, f"frame {made.frame[1]} reads another picture")
        if made.refresh_slot != 255:
            slots[made.refresh_slot] = made.frame
    for viewer, timeline in run.by_viewer.items():
        chained: set[Frame] = set()
        for event in timeline:
            if event.name == "withdrew":
                chained.clear()
            if event.name not in ("confirmed", "displayed"):
                continue
            truth = run.made.get(event.frame)
            problem = ""
            if truth is None or truth.checksum != event.checksum:
                problem = "mismatch"
            elif event.name == "displayed":
                problem = "" if event.frame in chained else "chain"
            elif (event.frame, event.kind) in run.keys or truth.reference in chained:
                chained.add(event.frame)
            else:
                problem = "chain"
            if problem:
                yield Finding(f"checksums.{problem}", event.at,
                              f"{run.label(viewer)} {event.name} frame {event.frame[1]}")


def key_frames(run: Run) -> Findings:
    times = [event.at for event in run.named("made") if event.kind in KEY_KINDS]
    for earlier, later in pairwise(times):
        if later - earlier < 2000:
            yield Finding("key_frames.spacing", later, f"{later - earlier:.1f} ms after the last")
    for start, end in run.scenario["checks"]["key_free_s"]:
        for at in times:
            if start * 1000 <= at <= end * 1000:
                yield Finding("key_frames.key_free", at, f"inside {start} to {end} s")


def merging(run: Run) -> Findings:
    upward = defaultdict(list)
    for event in run.named("report_sent", "sent_upward"):
        upward[event.node].append(event.at)
        if event.size > 256:
            yield Finding("merging.size", event.at, f"{event.node} sent {event.size} bytes")
    for node, times in upward.items():
        for first, sixty_first in zip(times, times[60:]):
            if sixty_first - first < 1000:
                yield Finding("merging.rate", first, f"{node} sent 61 in {sixty_first - first:.0f} ms")
