"""Checks 9 and 10: keys are far apart, and reports do not grow with the audience."""

from collections import defaultdict

from records import KEYS, MS, SECOND
from run import Run
from spans import touches
from verdict import Verdict


def check_keys(run: Run, verdict: Verdict) -> None:
    # A key that a relay sends is one that it accepted, whether or not it recorded so.
    accepted = {(each.frame, each.kind): each.at for viewer in run.viewers.values() for each in viewer.named["sent"]
                if each.kind in KEYS}
    accepted |= {(each.frame, each.kind): each.at for each in reversed(run.named["key_accepted"])}
    key_free = [(each["from_us"], each["until_us"]) for each in run.setting["key_free"]]
    keys = []
    for made in run.named["made"]:
        if made.kind in KEYS and (made.frame, made.kind) in accepted and made.at <= run.end:
            wakings = [fault.end for fault in run.faults.of_servers if fault.kind == "pause" and fault.node == made.node
                       and made.at <= fault.start < accepted[made.frame, made.kind]]
            keys += [(at, made) for at in (made.at, *wakings)]
    keys.sort(key=lambda each: each[0])
    for at, made in keys:
        verdict.expect("key_frames.key_free", not touches(key_free, at, at), at, lambda: f"{made.node} makes a key")
    for (before, earlier), (at, made) in zip(keys, keys[1:]):
        if made is not earlier:
            slack = run.clock_error if made.node != earlier.node else 0
            verdict.expect("key_frames.spacing", at - before >= 2000 * MS - slack, at,
                           lambda: f"{made.node} makes a key {(at - before) // MS} ms after {earlier.node}")


def check_merging(run: Run, verdict: Verdict) -> None:
    times: dict[tuple[str, int | None], list[int]] = defaultdict(list)
    for each in run.server_events:
        if each.name in ("report_sent", "sent_upward") and each.at <= run.end:
            verdict.expect("merging.size", each.size <= 256, each.at, lambda: f"{each.node} sends {each.size} bytes")
            for peer, limit in ((each.peer, 60), (None, 130)):
                sent = times[each.node, peer]
                sent.append(each.at)
                verdict.expect("merging.rate", len(sent) <= limit or each.at - sent[-limit - 1] >= SECOND, each.at,
                               lambda: f"{each.node} sends over {limit} messages in a second")


def check(run: Run, verdict: Verdict) -> None:
    check_keys(run, verdict)
    check_merging(run, verdict)
