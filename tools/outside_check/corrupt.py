#!/usr/bin/env python3
"""Shows that the checker can fail: it damages the records of scenarios/seedling.json, once for each clause."""
import argparse
import sys
from collections.abc import Callable
from pathlib import Path

import life
from fleet import Line
from judge import PROGRAM, Judge, dump_command, read_dump, read_servers
from spans import MS, SECOND

Test = Callable[[Line], object]
Damage = Callable[[list[Line]], list[Line]]
# In seconds: a calm spell, the kill of relay 0, and the leader's.
CALM, RELAY_KILL, TAKEOVER = 15, 23, 28


def failures(lines: list[Line]) -> set[str]:
    judge = Judge((line for line in lines if line.get("event") not in life.CODES), 0)
    return set(judge.conclude([judge.judge_shard(line for line in lines if line.get("event") in life.CODES)]).counts)


def where(event: str, start: float = 0, end: float = 1e9, **fields: object) -> Test:
    return lambda line: (line.get("event", line.get("note")) == event and start <= line.get("t", start) <= end
                         and all(line.get(name) == value for name, value in fields.items()))


def drop(*tests: Test) -> Damage:
    return lambda lines: [line for line in lines if not any(test(line) for test in tests)]


def change(test: Test, **fields: object) -> Damage:
    return lambda lines: [{**line, **fields} if test(line) else line for line in lines]


def shift(test: Test, name: str, by: int) -> Damage:
    return lambda lines: [{**line, name: line[name] + by} if test(line) else line for line in lines]


def repeat(test: Test, times: int = 1, **fields: object) -> Damage:
    return lambda lines: [copy for line in lines for copy in [line] + [{**line, **fields}] * times * bool(test(line))]


def both(first: Damage, second: Damage) -> Damage:
    return lambda lines: second(first(lines))


def safety_damages(lines: list[Line], viewer: str) -> dict[str, Damage]:
    def own(event: str, seconds: float, **fields: object) -> Test:
        return where(event, CALM, CALM + seconds, viewer=viewer, **fields)

    old = next(filter(own("displayed", 1), lines))
    return {
        "references.unheard": drop(own("heard", 1)),
        "references.unconfirmed": shift(own("confirmed", 1), "at_us", 300 * MS),
        "references.received": shift(own("received", 1), "at_us", -SECOND),
        "references.unsent": drop(own("sent", 1)),
        "checksums.differs": change(own("displayed", 0.2), checksum="0" * 16),
        "checksums.chain": repeat(own("received", 0.2), event="withdrew"),
        "checksums.unverified": drop(own("confirmed", 0.3)),
        "checksums.earlier_run": lambda lines: [*lines, {**old, "at_us": (TAKEOVER + 3) * SECOND}],
        "checksums.encoder_chain": drop(where("verified")),
        "checksums.encoder": change(where("verified", CALM, CALM + 1), checksum="0" * 16),
        "common.unconfirmed": drop(own("confirmed", 2, frame_kind="spine"), own("confirmed", 2, frame_kind="anchor")),
        "common.unsent_report": shift(where("cited", CALM, CALM + 2), "report", 10**6),
        "common.anchor": change(where("made", CALM, CALM + 1, frame_kind="inner"), frame_kind="anchor"),
        "common.references_kept": change(where("made", CALM, CALM + 1), count=9),
        "common.age": drop(where("common_declared", 12, 18), where("cited", 12, 18)),
        "membership.trails": drop(own("confirmed", 4)),
        "membership.lost_relay": shift(where("report_sent", CALM, CALM + 2), "at_us", -2 * SECOND),
        "membership.keyless": drop(where("confirmed", RELAY_KILL, frame_kind="join_key")),
        "membership.not_member": drop(where("promoted", viewer=viewer)),
        "membership.left_out": drop(where("cited", CALM, CALM + 4)),
        "key_frames.spacing": shift(where("made", 0, 3, frame_kind="shared_key"), "at_us", 1900 * MS),
        "key_frames.key_free": change(where("run_start"), key_free=[{"from_us": 0, "until_us": 9 * SECOND}]),
        "merging.size": change(where("report_sent", CALM, CALM + 1), bytes=257),
        "merging.one_parent": repeat(where("sent_upward", CALM, CALM + 1), 2),
        "merging.in_all": repeat(where("sent_upward", CALM, CALM + 1), 2),
    }


def timing_damages(lines: list[Line], viewer: str, mover: str) -> dict[str, Damage]:
    def odd(line: Line) -> bool:
        return bool(where("displayed", viewer=viewer)(line) and line["frame"] % 2)

    key = next(filter(where("sent", RELAY_KILL, frame_kind="join_key"), lines))
    refusal = where("displayed", CALM, CALM + 0.1, viewer=viewer)
    late = shift(where("displayed", CALM, viewer=viewer), "at_us", 1100 * MS)
    return {
        "recovery.gap": drop(where("displayed", CALM, CALM + 0.52, viewer=viewer)),
        "recovery.key": lambda lines: [*lines, {**key, "viewer": viewer, "at_us": CALM * SECOND}],
        "return.late": drop(where("displayed", RELAY_KILL, RELAY_KILL + 16, viewer=mover)),
        "join.slow": shift(where("asked", viewer=viewer), "at_us", -3 * SECOND),
        "join.refused": repeat(refusal, event="refused"),
        "join.evicted": repeat(refusal, event="refused"),
        "join.no_refusal": change(where("run_start"), refusals_required=True),
        "join.max_viewers": change(where("relay"), max_viewers=5),
        "join.min_admitted": change(where("run_start"), min_admitted=[{"at_us": CALM * SECOND, "count": 26}]),
        "join.no_record": drop(lambda line: line.get("viewer") == viewer and "event" in line),
        "no_hiding.catch_up": shift(where("displayed", viewer=viewer), "at_us", 1100 * MS),
        "no_hiding.frame_rate": drop(odd),
        "no_hiding.delay": late,
        "no_hiding.old_reference": change(where("made", CALM, CALM + 1, frame_kind="inner"),
                                          reference=next(filter(where("made"), lines))["frame"], reference_version=0),
        "seats.lost": both(change(where("run_start"), refusals_optional=True),
                           repeat(where("displayed", RELAY_KILL + 2, viewer=mover), event="refused")),
        "masked.gap": drop(where("displayed", RELAY_KILL, RELAY_KILL + 0.6, viewer=mover)),
        "masked.key": drop(where("confirmed", RELAY_KILL, RELAY_KILL + 0.7, viewer=mover)),
        "masked.shared_key": change(lambda line: line.get("frame_kind") == "join_key" and "viewer" not in line,
                                    frame_kind="shared_key"),
        "masked.delay": late,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="from `holdfast sim`")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    args = parser.parse_args()
    lines = [*read_servers(args.program, args.records),
             *read_dump(dump_command(args.program, args.records, life.EVENTS))]
    if found := failures(lines):
        print("the undamaged records fail:", *found)
        return 1
    at_relay = {line["relay"]: line["viewer"] for line in filter(where("displayed", CALM, RELAY_KILL), lines)}
    damages = {**safety_damages(lines, at_relay[1]), **timing_damages(lines, at_relay[1], at_relay[0])}
    missed = [clause for clause, damage in damages.items() if clause not in failures(damage(lines))]
    print(f"{len(damages) - len(missed)} of {len(damages)} damages were caught by their own clause", *missed)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
