#!/usr/bin/env python3
"""rules.py RECORD: judges what `campus_record.py` wrote, and then spoils it once for each rule."""
import copy
import itertools
import json
import sys
from collections import Counter, defaultdict


def by_kind(record):
    kinds = defaultdict(list)
    for each in record:
        kinds[each["kind"]].append(each)
    return kinds


def judge(record):
    """Yields each broken rule, with its time and a detail."""
    of = by_kind(record)

    def is_near(at, roles, after=6, hows=("kill", "restart", "pause", "cut", "door", "reboot", "failover"), before=1.5):
        return any(each["at"] - before < at < each["until"] + after and each["host"].startswith(roles)
                   and each["how"] in hows for each in of["fault"])

    def may_be_paused(at):
        return any(each["times"][0] - 1.5 < at < each["times"][3] + 6.5 for each in of["pause"])

    def is_paused(at):
        return any(each["times"][1] + 1 < at < each["times"][2] for each in of["pause"])

    office = ("control", "database")
    for each in of["api"]:
        if each["status"] != 200:
            yield "C34 answers", each["at"], each
        if each["until"] > each["at"] + 5 and not is_near(each["until"], office, 17, ("disk", "kill", "pause", "cut",
                                                                                      "failover")):
            yield "C45 answers in time", each["at"], each
    for each in of["list"]:
        if each["got"] != each["expected"]:
            yield "C40 bookings", each["at"], each
    for each in of["door"]:
        if each["answer"]["status"] not in (0, 503, 403 if each["revoked"] else 200):
            yield "C99 revoking", each["at"], each
    for each in of["seminar"]:
        if each["status"] == 410 and each["at"] < each["ends"] - 1:
            yield "C25 ends early", each["at"], each
        if each["status"] == 200 and each["at"] > each["ends"] + 3 and not is_near(each["at"],
                                                                                   (*office, each["relay"])):
            yield "C25 ends late", each["at"], each
    for each in of["launch"]:
        if each["first"] == each["second"] == 303:
            yield "C107 works once", each["at"], each
        if each["first"] == 403 or each["first"] != 303 and not is_near(each["at"], (*office, "relay")):
            yield "C104 signs in", each["at"], each
    rows, archive = of["attendance"][0]["rows"], of["archive"][0]
    origin = min(at - number / 30 for each in of["visit"] for at, number in each["pictures"])
    for each in of["visit"]:
        if each["faults"]:
            yield "C1 chain", each["at"], each["faults"][:2]
        if each["status"] not in (0, 101, 503):
            yield "C84 door", each["at"], each["status"]
        if len(set(each["lines"])) < len(each["lines"]):
            yield "C150 once", each["at"], each["lines"]
        for at, source in each["sources"]:
            if source == 3:
                yield "L27 told of an end", at, each["relay"]
        for (a, _), (b, _) in itertools.pairwise(each["frames"]):
            if b - a > 1 and not is_near(a, each["relay"]):
                yield "C80 picture stood for 1 s", a, b - a
        for (_, a), (at, b) in itertools.pairwise(each["pictures"]):
            if b < a - 3:
                yield "L12 picture goes back", at, (a, b)
            if at - b / 30 > origin + 1 and not is_near(at, ("ingest", "agent", each["relay"]), 8):
                yield "L98 delay", at, round(at - b / 30 - origin, 1)
        if each["seated"] and (watched := each["heard"] - each["seated"]) > 3:
            seconds, name = rows.get(each["who"], [0, ""])
            slack = 12 if is_near(each["heard"], each["relay"], before=6) else 3
            if not watched - slack <= seconds <= each["at"] - each["seated"] + slack:
                yield "C115 attendance", each["heard"], (each["relay"], round(watched), seconds)
            if seconds and name != f"N {each['who']}":
                yield "C116 name", each["at"], name
    for each in of["caption"]:
        text, at = each["text"], each["at"]
        if of["transcript"][0]["lines"].count(text) != 1:
            yield "C151 transcript", at, text
        if is_paused(at) and is_paused(each["until"]) and text in archive["captions"] + archive["played"]:
            yield "C119 private caption", at, text
        if not may_be_paused(at) and not may_be_paused(each["until"]) and archive["played"].count(text) != 1:
            yield "C144 caption played", at, text
    held, got = set(archive["frames"]), {}
    for at, checksum in sorted(frame for each in of["visit"] for frame in each["frames"]
                               if frame[0] > each["frames"][0][0] + 1):
        got.setdefault(checksum, at)
    away = [each for each in of["fault"] if each["host"] == "recorder-1" and each["how"] in ("kill", "pause", "cut")]
    for checksum, at in got.items():
        if checksum in held and is_paused(at):
            yield "C119 private frame", at, ""
        if checksum not in held and not may_be_paused(at) and not any(
                each["at"] - 1 < at < each["until"] - 3.5 for each in away):
            yield "C125 frame kept", at, ""
    for a, b in itertools.pairwise(archive["numbers"]):
        if b < a - 1:
            yield "C144 goes back", archive["at"], (a, b)
    for a, b in itertools.pairwise(archive["sound"]):
        if b - a > 0.3 and not (may_be_paused(a) and may_be_paused(b)):
            yield "C125 sound kept", a, b - a
    if of["status"][0]["answer"][0]:
        yield "C156 well again", of["status"][0]["at"], of["status"][0]["answer"]


def damages(of):
    visit = max(of["visit"], key=lambda each: len(each["frames"]))
    archive, calm = of["archive"][0], of["start"][0]["at"] - 100
    return [(of["api"][0], {"status": 409}), (of["api"][0], {"at": calm, "until": calm + 9}),
            (of["list"][0], {"got": []}), (of["door"][0], {"revoked": True, "answer": {"status": 200}}),
            (of["seminar"][0], {"status": 410}), (of["seminar"][0], {"status": 200, "ends": 0, "at": calm}),
            (of["launch"][0], {"first": 303, "second": 303}), (of["launch"][0], {"first": 403}),
            (visit, {"faults": ["x"]}), (visit, {"status": 403}), (visit, {"lines": ["a", "a"]}),
            (visit, {"sources": [[calm, 3]]}), (visit, {"frames": [[calm, 0], *visit["frames"]]}),
            (of["attendance"][0], {"rows": {}}), (of["attendance"][0]["rows"], {visit["who"]: [9, "x"]}),
            (of["transcript"][0], {"lines": []}), (archive, {"played": []}), (archive, {"frames": []}),
            (archive, {"captions": [each["text"] for each in of["caption"]]}),
            (archive, {"frames": [frame[1] for each in of["visit"] for frame in each["frames"]]}),
            (visit, {"pictures": visit["pictures"][::-9]}), (archive, {"sound": [calm, calm + 1]}),
            (visit, {"pictures": [[at + 1000, number] for at, number in visit["pictures"]]}),
            (archive, {"numbers": [9, 1]}), (of["status"][0], {"answer": [1, "x"]})]


def report(record):
    of, broken, noticed = by_kind(record), defaultdict(list), []
    start, found = of["start"][0]["at"], list(judge(record))
    print("faults:", *(f"{each['at'] - start:.0f}-{each['until'] - start:.0f} {each['how']} {each['host']} "
                       f"{each['off'] or ''};" for each in of["fault"]))
    for rule, at, detail in sorted(found, key=lambda each: each[1]):
        if not broken[rule] or at > broken[rule][-1][1] + 5:
            broken[rule].append([at, at, 0, detail])
        broken[rule][-1][1:3] = at, broken[rule][-1][2] + 1
    for rule, spells in broken.items():
        for first, last, count, detail in spells:
            print(f"{rule}: {count} from {first - start:.1f} to {last - start:.1f} s: {str(detail)[:500]}")
    for number in range(len(damages(of))):
        spoilt = copy.deepcopy(record)
        entry, change = damages(by_kind(spoilt))[number]
        entry.update(change)
        noticed.append(bool(set(map(str, judge(spoilt))) - set(map(str, found))))
    return not broken, (f"{dict(Counter(each['kind'] for each in record))}; {sum(noticed)} of {len(noticed)} damages "
                        f"noticed; broken: {sorted(broken)}")


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        is_right, line = report(json.load(file))
    print(line)
    sys.exit(not is_right)
