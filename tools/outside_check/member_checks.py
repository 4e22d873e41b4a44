"""Checks 3 and 4: what a declaration of a common frame may count, and must."""

import math
from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from run_record import ENCODER, Event, Finding, Findings, Run, relay_of
from watches import Watch


class Report(NamedTuple):
    sent: Event
    members: frozenset[str]


class Declaration(NamedTuple):
    event: Event
    reports: list[Report]
    unsent: list[Event]


def declarations_of(run: Run) -> list[Declaration]:
    changes: dict[str, list[Event]] = defaultdict(list)
    for event in run.named("promoted", "demoted"):
        changes[event.session].append(event)
    reports = {}
    for sent in run.named("report_sent"):
        last = {change.viewer: change.name for change in changes[sent.session] if change.view <= sent.view}
        members = frozenset(viewer for viewer, name in last.items() if name == "promoted")
        reports[sent.session, sent.report] = Report(sent, members)
    declarations = []
    for event in run.named("common_declared", "cited"):
        report = reports.get((event.session, event.report))
        if event.name == "common_declared":
            declarations.append(Declaration(event, [], []))
        elif report and report.sent.at <= event.at:
            declarations[-1].reports.append(report)
        else:
            declarations[-1].unsent.append(event)
    return declarations


def session_ends(run: Run) -> dict[str, float]:
    return {event.session: event.at for event in reversed(run.named("detached", "session_ended"))}


def common(run: Run, declarations: list[Declaration]) -> Findings:
    for event, reports, unsent in declarations:
        if unsent or len(reports) != event.amount:
            yield Finding("common.unsent_report", event.at, f"frame {event.frame[1]}")
        for viewer in (viewer for report in reports for viewer in report.members):
            if run.first_confirmed.get((viewer, event.frame), math.inf) > event.at:
                yield Finding("common.unconfirmed", event.at, f"{run.label(viewer)}, frame {event.frame[1]}")
    declared = set()
    for event in run.named("common_declared", "made"):
        if event.name == "common_declared":
            declared.add(event.frame)
        elif event.kind == "anchor" and event.reference not in declared:
            yield Finding("common.anchor", event.at, f"frame {event.frame[1]} from {event.reference[1]}")
        elif event.amount > 8:
            yield Finding("common.references", event.at, f"{event.amount} are kept")
    server_faults = [fault for fault in run.faults if fault.target != "viewer"]
    over = session_ends(run)
    newest = -math.inf
    for declaration, until in zip(declarations, [later.event.at for later in declarations[1:]] + [run.end]):
        newest = max(newest, run.captured[declaration.event.frame])
        blocked = any(fault.start <= until <= fault.end for fault in server_faults)
        has_members = any(members and over.get(sent.session, math.inf) >= until
                          for sent, members in declaration.reports)
        if until - newest >= 4000 and has_members and not blocked:
            yield Finding("common.age", until, f"{until - newest:.0f} ms old")


def allowance(run: Run, viewer: str, relay: int) -> float:
    """1,500 ms, 250 more, and the round trip from the encoder to the viewer through this relay."""
    profile = run.profiles[viewer]
    site, home = run.site(relay), run.site(profile["home"])
    detour = 0 if site is home else site["core_rtt_ms"] + home["core_rtt_ms"]
    to_relay = run.scenario["encoder_link"]["rtt_ms"] + site["core_rtt_ms"]
    return float(1750 + to_relay + detour + profile["round_trip_us"] / 1000)


def stragglers(run: Run, declarations: list[Declaration]) -> Findings:
    made = list(run.made.values())
    successor_made = {frame.frame: later.at for frame, later in pairwise(made)}
    progress: dict[str, tuple[list[float], list[float]]] = {}
    for viewer, timeline in run.by_viewer.items():
        confirmed = [event for event in timeline if event.name == "confirmed"]
        behind_since = [-math.inf]
        for event in confirmed:
            behind_since.append(max(behind_since[-1], successor_made.get(event.frame, math.inf)))
        progress[viewer] = ([event.at for event in confirmed], behind_since)
    for event, reports, _ in declarations:
        for sent, members in reports:
            relay = relay_of(sent)
            lost = [fault.start for fault in run.faults if (fault.target, fault.number) == ("relay", relay)
                    and (fault.kind == "kill" and sent.at < fault.start or event.at < fault.end and (
                        fault.kind == "pause" or ENCODER in fault.peer_servers))]
            for viewer in members:
                limit = allowance(run, viewer, relay)
                times, since = progress[viewer]
                trail = event.at - since[bisect_right(times, event.at)]
                if trail > limit:
                    yield Finding("membership.trails", event.at, f"{run.label(viewer)} by {trail:.0f} ms")
                if lost and event.at - min(lost) > limit:
                    yield Finding("membership.lost_relay", event.at, f"{run.label(viewer)} at relay {relay}")


def rejoins(run: Run, declarations: list[Declaration]) -> Findings:
    """A viewer last counted through a relay that was then lost needs a key from after the loss."""
    over = session_ends(run)
    keys = defaultdict(list)
    for event in run.named("confirmed"):
        if (event.frame, event.kind) in run.keys:
            keys[event.viewer].append(event.at)
    last: dict[str, tuple[int, Event]] = {}
    for index, (event, reports, _) in enumerate(declarations):
        for sent, members in reports:
            for viewer in members:
                then, before = last.get(viewer, (index, sent))
                last[viewer] = (index, sent)
                if before.session == sent.session and index - then <= 1:
                    continue
                since = [fault.start for fault in run.faults
                         if (fault.target, fault.number) == ("relay", relay_of(before))
                         and fault.start < event.at and fault.end > before.at
                         and (fault.kind == "kill" or fault.end - fault.start > 1500 and (
                             fault.kind == "pause" or ENCODER in fault.peer_servers))]
                if over.get(before.session, math.inf) < event.at:
                    since.append(before.at)
                if since and not any(min(since) <= at <= event.at for at in keys[viewer]):
                    clause = "same_session" if before.session == sent.session else "keyless"
                    yield Finding(f"membership.{clause}", event.at,
                                  f"{run.label(viewer)}, last counted at {before.node}, now at {sent.node}")


def omissions(declarations: list[Declaration], watches: list[Watch]) -> Findings:
    counted = [frozenset().union(*(report.members for report in each.reports)) for each in declarations]
    for watch in watches:
        out_since = math.inf
        for (event, _, _), members in zip(declarations, counted):
            if watch.viewer in members or not watch.settled(event.at):
                out_since = math.inf
                continue
            out_since = min(out_since, event.at)
            seats = {change.session: change.name for change in watch.seat_events
                     if change.name in ("promoted", "demoted") and change.at <= event.at}
            clause = "left_out" if "promoted" in seats.values() else "not_member"
            yield Finding(f"membership.{clause}", event.at,
                          f"{watch.label}, for {event.at - out_since:.0f} ms so far")
