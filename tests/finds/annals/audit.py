#!/usr/bin/env python3
"""audit.py RECORD: judges what `chronicle.py` wrote, and then spoils it once for each rule."""
import itertools
import json
import sys
from collections import Counter, defaultdict
from math import inf


class Audit:
    """Each rule yields its name, a time and a detail."""

    def __init__(self, record):
        self.of = of = defaultdict(list)
        for each in sorted(record, key=lambda each: each["at"]):
            of[each["kind"]].append(each)
        self.ends = defaultdict(lambda: {"at": inf, "until": inf}, {each["id"]: each for each in of["end"]})
        self.pauses, self.seen = defaultdict(list), defaultdict(dict)
        for each in of["switch"]:
            if each["to"] == "no":
                self.pauses[each["of"]].append([each["at"], each["until"], inf, inf])
            for pause in self.pauses[each["of"]]:
                if each["to"] == "yes" and pause[2] == inf:
                    pause[2:] = each["at"], each["until"]
        for visit in of["visit"]:
            frames = [each[:2] for each in visit["frames"] if each[2] < 3 and each[0] > visit["frames"][0][0] + 1]
            for kind, things in ("frames", frames), ("numbers", visit["pictures"]):
                seen = self.seen[visit["id"], kind]
                for at, thing in things:
                    if not self.is_near(at, visit["relay"], 2, 0):  # it may be an old one
                        seen[thing] = min(seen.get(thing, inf), at)

    def is_near(self, at, hosts, after=6, before=1.5):
        return any(each["at"] - before < at < each["until"] + after and each["host"].startswith(hosts)
                   for each in self.of["fault"])

    def is_undone(self, made, read=inf):
        """By a restore of control, as docs/control.md allows."""
        return any(each["host"] == "control-1" and each["since"] is not None and each["since"] - 0.5 < made
                   < each["until"] and each["at"] < read for each in self.of["fault"])

    def is_public(self, lecture, at):
        return at < self.ends[lecture]["at"] and not any(a - 1.5 < at < d + 6.5 for a, _, _, d in self.pauses[lecture])

    def is_private(self, lecture, at):
        return any(b + 1 < at < c for _, b, c, _ in self.pauses[lecture])

    def office(self):
        of = self.of
        for each in of["api"]:
            if each["status"] != 200 and not (each["status"] == 404 and any(
                    fault["host"] == "control-1" and fault["since"] is not None and fault["at"] < each["until"]
                    for fault in of["fault"])):
                yield "C34 answers", each["at"], each
        for each in of["switch"]:
            if each["id"] != each["of"]:
                yield "C14 keeps its id", each["at"], each
        for read in of["list"]:
            last = {each["id"]: each for each in of["booking"] + of["removal"] if each["until"] <= read["at"]}
            for name, change in last.items():
                if change["kind"] == "removal" and name in read["got"]:
                    yield "C42 stays removed", read["until"], name
                elif read["got"].get(name) != change.get("title") and not self.is_undone(change["until"],
                                                                                         read["until"]):
                    yield "C40 booking kept", read["until"], name
        for door in of["door"]:
            words = [each for each in of["revocation"] if each["who"] == door["who"] and each["at"] < door["at"]]
            if words and words[-1]["code"] == 0 and door["status"] not in (0, 503, 200 if words[-1]["undoes"] else 403):
                yield ("C99" if door["host"].startswith("relay") else "C137") + " revoking", door["at"], (door,
                                                                                                          words[-1])
        for each in of["join"]:
            end = self.ends[each["id"]]
            if each["status"] == 410 and each["at"] < end["at"] - 1:
                yield "C25 ends early", each["at"], each
            if each["status"] == 200 and each["at"] > end["until"] + 3 and not self.is_near(each["at"], each["host"]):
                yield "C42 stays ended", each["at"], each
        if of["status"][0]["answer"][0]:
            yield "C156 well again", of["status"][0]["at"], of["status"][0]["answer"]

    def visits(self):
        rows = {each["id"]: each["rows"] for each in self.of["attendance"]}
        for each in self.of["visit"]:
            end, at = self.ends[each["id"]]["at"], each["at"]
            if each["faults"]:
                yield "L1 chain", at, each["faults"][:2]
            if each["status"] not in (0, 101, 503) and at < end and each["id"] in rows and any(
                    other["seated"] and other["seated"] < at - 3 and other["id"] == each["id"]
                    for other in self.of["visit"]) and not self.is_near(at, each["relay"]):
                yield "C84 door", at, each["status"]
            if any(not line.startswith(each["id"]) for line in each["lines"]):
                yield "C26 own lecture", at, each["lines"]
            if len(set(each["lines"])) < len(each["lines"]):  # their order on the wire is free
                yield "C150 once", at, each["lines"]
            if any(source == 3 and when < end for when, source in each["sources"]):
                yield "L27 told of an end", at, each["relay"]
            for (a, *_), (b, *_) in itertools.pairwise(each["frames"]):
                if b - a > 0.5 and b < end and not self.is_near(a, each["relay"], 1) and sum(
                        fault["at"] - 1 < a < fault["until"] + 5 and not fault["host"].startswith("recorder")
                        for fault in self.of["fault"]) < 2:
                    yield "L41 gap", a, round(b - a, 2)
            for (_, a), (when, b) in itertools.pairwise(each["pictures"]):
                if b < a - 3:
                    yield "L12 goes back", when, (a, b)
            if each["who"] and each["seated"] and (watched := min(each["heard"], end) - each["seated"]) > 3:
                seconds = rows[each["id"]].get(each["who"], 0)
                slack = 12 if self.is_near(each["heard"], each["relay"], before=6) else 2.5
                if seconds > at - each["seated"] + slack or seconds < watched - slack and not (
                        self.is_undone(each["seated"]) or self.is_undone(at + 6)):
                    yield "C115 attendance", at, (each["id"], each["who"], each["relay"], round(watched), seconds)

    def recordings(self):
        of, transcript = self.of, self.of["transcript"][0]
        for each in of["caption"]:
            if each["id"] == transcript["id"] and each["until"] < transcript["at"] and transcript["lines"].count(
                    each["text"]) != 1:
                yield "C151 transcript", each["at"], each["text"]
        for held in of["archive"]:
            name, where = held["id"], (held["host"], held["id"])
            if deletions := [each for each in of["deletion"] if each["id"] == name and (
                    each["is_confirmed"] or "did not answer" in each["text"])]:
                if deletions[-1]["is_confirmed"] and (held["frames"] or held["numbers"]) and not any(
                        each["how"] == "folders" and each["until"] > deletions[-1]["at"] for each in of["fault"]):
                    yield "C131 stays deleted", deletions[-1]["at"], where
                continue
            if f"{name}  ready" not in of["library"][0]["answer"][1] and self.seen[name, "numbers"]:
                yield "C130 listed", held["at"], where
            for kind, rule in ("frames", "C124 frame kept"), ("numbers", "C145 picture played"):
                kept = set(held[kind])
                for thing, at in self.seen[name, kind].items():
                    if thing in kept and self.is_private(name, at):
                        yield f"C119 private {kind}", at, where
                    # The copy codes a small change only four times a second.
                    near = range(thing - 9, thing + 10) if kind == "numbers" else [thing]
                    if kept.isdisjoint(near) and self.is_public(name, at):
                        yield rule, at, where
            for each in (each for each in of["caption"] if each["id"] == name):
                times = each["at"], each["until"]
                if all(self.is_private(name, at) for at in times) and each["text"] in held["captions"] + held["played"]:
                    yield "C119 private caption", each["at"], where
                if all(self.is_public(name, at) for at in times) and held["played"].count(each["text"]) != 1:
                    yield "C144 caption played", each["at"], (where, each["text"] in held["captions"])
            if (order := [int(line.split()[1]) for line in held["played"]]) != sorted(order):
                yield "C151 played in order", held["at"], (where, order)
            for a, b in itertools.pairwise(held["sound"]):
                if b - a > 0.3 and any(self.is_public(name, a + (b - a) * part / 10) for part in range(1, 10)):
                    yield "C121 sound kept", a, (where, round(b - a, 2))
                if self.is_private(name, a):
                    yield "C119 private sound", a, where

    def findings(self):
        return [*self.office(), *self.visits(), *self.recordings()]


def damages(audit):
    """The rule that must notice each, an entry, and what is changed in it."""
    of, name = audit.of, audit.of["transcript"][0]["id"]
    visit = max((each for each in of["visit"] if each["who"] and each["id"] == name and not audit.is_near(
        each["at"], each["relay"])), key=lambda each: len(each["frames"]))
    held, calm, late = of["archive"][0], of["start"][0]["at"] - 100, of["library"][0]["at"] + 100
    word = [each for each in of["revocation"] if each["code"] == 0 and not each["undoes"]][-1]
    door = {"who": word["who"], "at": word["until"], "status": 200}
    return [("C34", of["api"][0], {"status": 409}), ("C14", of["switch"][0], {"id": "x"}),
            ("C42 stays removed", of["list"][-1], {"got": {of["removal"][-1]["id"]: ""}}),
            ("C40", of["booking"][0], {"id": "x", "until": -1}),
            ("C99", of["door"][0], door | {"host": "relay-1"}), ("C137", of["door"][0], door | {"host": "recorder-1"}),
            ("C25", of["join"][0], {"status": 410, "at": calm}),
            ("C42 stays ended", of["join"][0], {"status": 200, "at": late}),
            ("C156", of["status"][0], {"answer": [1, "x"]}), ("L1 ", visit, {"faults": ["x"]}),
            ("C84", visit, {"status": 403}), ("C26", visit, {"lines": ["x 1"]}),
            ("C150", visit, {"lines": [f"{name} 1"] * 2}), ("L27", visit, {"sources": [[calm, 3]]}),
            ("L41", visit, {"frames": [[calm, 0, 3], *visit["frames"]]}),
            ("L12", visit, {"pictures": visit["pictures"][::-9]}),
            ("C115", of["attendance"][0], {"rows": {visit["who"]: 999}}), ("C151", of["transcript"][0], {"lines": []}),
            ("C131", of["start"][0], {"kind": "deletion", "id": name, "is_confirmed": True, "at": late}),
            ("C130", of["library"][0], {"answer": [0, ""]}), ("C124", held, {"frames": held["frames"][20:]}),
            ("C145", held, {"numbers": held["numbers"][::90]}), ("C144", held, {"played": held["played"][9:]}),
            ("C151 played", held, {"played": held["played"][::-1]}),
            ("C121", held, {"sound": held["sound"][:200] + held["sound"][230:]}),
            ("C119 private frames", held, {"frames": list(audit.seen[name, "frames"])}),
            ("C119 private numbers", held, {"numbers": list(audit.seen[name, "numbers"])}),
            ("C119 private caption", held, {"captions": [each["text"] for each in of["caption"]]}),
            ("C119 private sound", held, {"sound": [audit.pauses[name][0][1] + 2] * 2})]


def report(record):
    audit, broken, missed = Audit(record), defaultdict(list), []
    start, found = audit.of["start"][0]["at"], audit.findings()
    print("faults:", *(f"{each['at'] - start:.1f}-{each['until'] - start:.1f} {each['how']} {each['host']};"
                       for each in audit.of["fault"]))
    for rule, at, detail in sorted(found, key=lambda each: each[1]):
        if not broken[rule] or at > broken[rule][-1][1] + 4:
            broken[rule].append([at, at, 0, detail])
        broken[rule][-1][1:3] = at, broken[rule][-1][2] + 1
    for rule, spells in broken.items():
        for first, last, count, detail in spells:
            print(f"{rule}: {count} from {first - start:.1f} to {last - start:.1f} s: {str(detail)[:600]}")
    for rule, entry, change in (tried := damages(audit)):
        sound = dict(entry)
        entry.update(change)
        if {str(each) for each in Audit(record).findings() if each[0].startswith(rule)} <= set(map(str, found)):
            missed.append(rule)
        entry.update(sound)
    return not broken and not missed, (f"{dict(Counter(each['kind'] for each in record))}; of {len(tried)} damages "
                                       f"it missed {missed}; broken: {sorted(broken)}")


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        is_right, line = report(json.load(file))
    print(line)
    sys.exit(not is_right)
