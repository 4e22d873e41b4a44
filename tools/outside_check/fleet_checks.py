"""The clauses that need only the servers' records, and the tables that the viewers' clauses take from them."""
from collections import defaultdict
from itertools import pairwise

from blocks import Blocks
from fleet import KEY_KINDS, Fleet, index_of, name_of, run_of
from spans import MS, NEVER, SECOND, Span, join, touching, without
from verdict import Verdict

LEASE = 1500 * MS + 250 * MS


class Counts:
    """Which view of each session every declaration counted, and when no encoder heard of a relay."""

    def __init__(self, fleet: Fleet, blocks: Blocks, verdict: Verdict) -> None:
        # By session: the declaration's time and frame, and the report's view and time.
        self.of_session: dict[str, list[tuple[int, int, int, int]]] = defaultdict(list)
        self.times = sorted(d.line["at_us"] for d in fleet.declarations if d.line["at_us"] <= fleet.end)
        for declaration in fleet.declarations:
            at, frame = declaration.line["at_us"], fleet.frame(declaration.line)
            for report in fleet.cited(declaration) if at <= fleet.end else []:
                if report is None:
                    verdict.fail("common.unsent_report", at, name_of(frame))
                else:
                    sent = report.line
                    self.of_session[sent["session"]].append((at, frame, sent["view"], sent["at_us"]))
        heard: dict[int, list[int]] = defaultdict(list)
        for line in fleet.lines["report_heard"]:
            top = fleet.reports.get((line["session"], line["report"]))
            if top and line["node"].startswith("encoder"):
                for report in filter(None, [top, *fleet.cited(top)]):
                    heard[index_of(report.line["node"])].append(line["at_us"])
        self.losses: dict[int, list[Span]] = {}
        for relay in fleet.relays:
            limit = LEASE + fleet.round_trip(relay) + fleet.clock_error
            silences = [(a, b) for a, b in pairwise([*sorted(heard[relay]), NEVER]) if min(b, fleet.end) - a > limit]
            self.losses[relay] = silences + [(at, NEVER) for at in blocks.kills[relay]]


def check_encoders(fleet: Fleet, verdict: Verdict) -> None:
    held: dict[int, set[int]] = defaultdict(set)
    common: dict[int, int] = {}
    for declaration in fleet.declarations:
        common.setdefault(fleet.frame(declaration.line), declaration.line["at_us"])
    for line in fleet.lines["coded"]:
        at, frame, kind = line["at_us"], fleet.frame(line), line["frame_kind"]
        words = f"{line['node']} {line['event']} {kind} {name_of(frame)}"
        if kind not in KEY_KINDS and fleet.reference(line) not in held[line["log"]]:
            verdict.fail("checksums.encoder_chain", at, words)
        if frame not in fleet.frames or fleet.frames[frame].checksum != line["checksum"]:
            verdict.fail("checksums.encoder", at, words)
        held[line["log"]].add(frame)
        if line["event"] == "made" and line["count"] > 8:
            verdict.fail("common.references_kept", at, words)
        if line["event"] == "made" and kind == "anchor" and common.get(fleet.reference(line), NEVER) > at:
            verdict.fail("common.anchor", at, words)
    verdict.tally("runs", len({run_of(frame) for frame in fleet.frames}))


def check_common_age(fleet: Fleet, blocks: Blocks, verdict: Verdict) -> None:
    members = join((m.start, m.end) for memberships in fleet.memberships.values() for m in memberships)
    blocked = [block.span for block in blocks.servers]
    declared = sorted((d.line["at_us"], fleet.frames[fleet.frame(d.line)].made) for d in fleet.declarations)
    newest = members[0][0] if members and not declared else 0
    for (at, made), (until, _) in pairwise([*(declared or [(newest, newest)]), (fleet.end, 0)]):
        newest = max(newest, made)
        stale = max(at, newest + 4 * SECOND)
        for start, end in without(stale, min(until, fleet.end), blocked) if stale < until else []:
            if touching(members, start, end):
                verdict.fail("common.age", start, f"over 4 s old for {(end - start) // MS} ms, with members")


def check_keys(fleet: Fleet, verdict: Verdict) -> None:
    accepted = {(fleet.frame(line), line["frame_kind"]) for line in fleet.lines["key_accepted"]}
    keys = [line for line in fleet.made if (fleet.frame(line), line["frame_kind"]) in accepted]
    verdict.tally("keys", len(keys))
    for first, second in pairwise(keys):
        apart = second["at_us"] - first["at_us"]
        if apart < 2 * SECOND - (fleet.clock_error if first["node"] != second["node"] else 0):
            verdict.fail("key_frames.spacing", second["at_us"], f"{apart // MS} ms after the last")
    for key in keys:
        if any(span["from_us"] <= key["at_us"] <= span["until_us"] for span in fleet.run["key_free"]):
            verdict.fail("key_frames.key_free", key["at_us"], key["frame_kind"])
    for key in [key for key in keys if key["frame_kind"] == "shared_key"][1:] if fleet.run.get("masked") else []:
        verdict.fail("masked.shared_key", key["at_us"], key["node"])


def check_merging(fleet: Fleet, verdict: Verdict) -> None:
    times: dict[tuple[str, int | None], list[int]] = defaultdict(list)
    for line in fleet.lines["sent_upward"]:
        if line["bytes"] > 256:
            verdict.fail("merging.size", line["at_us"], f"{line['node']}: {line['bytes']} bytes")
        times[line["node"], line["peer"]].append(line["at_us"])
        times[line["node"], None].append(line["at_us"])
    for (node, peer), sent in times.items():
        clause, limit = ("merging.in_all", 130) if peer is None else ("merging.one_parent", 60)
        for first, one_too_many in zip(sent, sent[limit:]):
            if one_too_many - first < SECOND:
                verdict.fail(clause, one_too_many, node)


def check_fleet(fleet: Fleet, blocks: Blocks, verdict: Verdict) -> None:
    check_encoders(fleet, verdict)
    check_common_age(fleet, blocks, verdict)
    check_keys(fleet, verdict)
    check_merging(fleet, verdict)


def check_totals(fleet: Fleet, verdict: Verdict) -> None:
    """Needs the sums of every shard."""
    for relay, note in fleet.relays.items():
        for at, seats in verdict.table(f"seats at {relay}").items():
            if seats > note["max_viewers"] + 1e-6:
                verdict.fail("join.max_viewers", at, f"relay {relay} has {seats:.2f} seats")
    for demand in fleet.run["min_admitted"]:
        if (served := verdict.table("served")[demand["at_us"]]) < demand["count"]:
            verdict.fail("join.min_admitted", demand["at_us"], f"{served:.0f} of {demand['count']}")
    if fleet.run["refusals_required"] and not verdict.table("judged refusals")[0]:
        verdict.fail("join.no_refusal", fleet.end, "the scenario requires some")
    for number, note in fleet.viewers.items():
        if note["joins_us"] < fleet.end - SECOND and not verdict.table("asked")[number]:
            verdict.fail("join.no_record", note["joins_us"], f"viewer {number}")
