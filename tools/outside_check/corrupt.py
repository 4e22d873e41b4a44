#!/usr/bin/env python3
"""Shows that judge.py can fail: corrupts a copy of a run's records in one way for each clause.

Give it a run of crash-ward.json. Exits 0 if each corruption adds findings under its own clause.
"""

import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from judge import judge, run_from_arguments
from run_record import KEY_KINDS, Event, Run

Corruption = Callable[[Run], list[Event]]


def first(run: Run, name: str, after: float, **fields: Any) -> Event:
    return next(event for event in run.named(name) if event.at >= after
                and all(getattr(event, field) == value for field, value in fields.items()))


def victim(run: Run, relay: int) -> str:
    """A viewer that is a member at this relay 10 s into the run."""
    return first(run, "promoted", 0, node=f"relay-{relay}").viewer


def without(run: Run, viewer: str, name: str, start: float, end: float) -> list[Event]:
    return [event for event in run.events
            if not (event.viewer == viewer and event.name == name and start <= event.at <= end)]


def changed(run: Run, old: Event, **fields: Any) -> list[Event]:
    return [event._replace(**fields) if event is old else event for event in run.events]


def added(run: Run, *events: Event) -> list[Event]:
    return sorted([*run.events, *events], key=lambda event: event.at)


def every_other_picture(run: Run) -> list[Event]:
    return [event for event in run.events if event.name != "displayed" or event.frame[1] % 2]


def shown_late(run: Run) -> list[Event]:
    viewer = victim(run, 6)
    return [event._replace(at=event.at + 1100) if (event.viewer, event.name) == (viewer, "displayed")
            else event for event in run.events]


def key_too_soon(run: Run) -> list[Event]:
    key = first(run, "made", 10000, kind="join_key")
    return added(run, key._replace(at=key.at + 1999))


def crowded(run: Run) -> list[Event]:
    seat = first(run, "admitted", 0)
    return added(run, *(seat._replace(viewer=viewer, at=12000) for viewer in run.by_viewer))


def keyless_return(run: Run) -> list[Event]:
    viewer = victim(run, 0)
    return [event._replace(kind="spine") if event.viewer == viewer and event.kind in KEY_KINDS
            and event.at > 14000 else event for event in run.events]


def own_key(run: Run) -> list[Event]:
    key = first(run, "sent", 14000, kind="join_key")
    return added(run, key._replace(viewer=victim(run, 6), at=30000))


CORRUPTIONS: dict[str, Corruption] = {
    "references.unheard": lambda run: without(run, victim(run, 6), "heard", 11000, 12000),
    "references.unconfirmed": lambda run: without(run, victim(run, 6), "confirmed", 11000, 12000),
    "checksums.mismatch": lambda run: changed(run, first(run, "displayed", 12000), checksum="0"),
    "checksums.chain": lambda run: added(run, first(run, "displayed", 12000)._replace(name="withdrew")),
    "common.unconfirmed": lambda run: without(run, victim(run, 6), "confirmed", 11000, 13000),
    "common.anchor": lambda run: changed(run, first(run, "made", 12000, kind="inner"), kind="anchor",
                                         reference=first(run, "made", 11000, kind="inner").frame),
    "common.references": lambda run: changed(run, first(run, "made", 12000), amount=9),
    "common.age": lambda run: [event for event in run.events if not (
        event.name in ("common_declared", "cited") and 8000 < event.at < 13000)],
    "membership.trails": lambda run: without(run, victim(run, 6), "confirmed", 10000, 13000),
    "membership.keyless": keyless_return,
    "membership.not_member": lambda run: without(run, victim(run, 6), "promoted", 0, run.end),
    "recovery.gap": lambda run: without(run, victim(run, 6), "displayed", 12000, 12501),
    "recovery.own_key": own_key,
    "return.late": lambda run: without(run, victim(run, 6), "displayed", 43000, 54000),
    "join.slow": lambda run: without(run, victim(run, 6), "displayed", 0, 13000),
    "join.overfull": crowded,
    "join.evicted": lambda run: added(run, first(run, "asked", 0)._replace(name="refused", at=12100)),
    "no_hiding.fps": every_other_picture,
    "no_hiding.catch_up": shown_late,
    "key_frames.spacing": key_too_soon,
    "merging.size": lambda run: changed(run, first(run, "report_sent", 12000), size=257),
    "merging.rate": lambda run: added(run, *[first(run, "sent_upward", 12000)] * 60),
}


def count_after(clause: str) -> int:
    return len(judge(Run(GOOD.scenario, GOOD.notes, CORRUPTIONS[clause](GOOD)))[clause])


if __name__ == "__main__":
    GOOD = run_from_arguments(__doc__)  # Forked workers inherit it.
    before = judge(GOOD)
    missed = 0
    with ProcessPoolExecutor(max_workers=6) as pool:
        for clause, after in zip(CORRUPTIONS, pool.map(count_after, CORRUPTIONS)):
            missed += after <= len(before[clause])
            print(f"{clause}: {len(before[clause])} findings before, {after} after", flush=True)
    sys.exit(1 if missed else 0)
