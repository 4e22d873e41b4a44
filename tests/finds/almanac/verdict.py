#!/usr/bin/env python3
"""verdict.py RECORD: judges what `diary.py` wrote. It then spoils the record, which each rule must notice."""
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from math import inf

AWAY = ("kill", "restart", "pause", "cut", "fillkill", "empty", "restore", "reboot", "power", "failover", "blackout")
OFFICE = ("control", "database")
REFUSALS = {"no ticket": ("C93 no ticket", 401), "cut ticket": ("C93 cut ticket", 403),
            "wrong token": ("C149,L130 caption token", 401, 403), "bad text": ("C152,L133 bad caption", 400),
            "long": ("C152,L133 long caption", 413), "no token": ("C32 admin token", 401),
            "no command token": ("C32 control token", 401, 403), "bad name": ("C11 stream's name", 400),
            "no zone": ("C12 zone", 400), "bad field": ("C36 unknown field", 400), "taken": ("C13 taken time", 409),
            "too large": ("C16 no room", 409), "unknown": ("C36 unknown lecture", 404),
            "too early": ("C24 too early", 403, 404)}
CHECKS = {"references": "L1,C1 check 1", "checksums": "L1,L11 check 2", "common": "L2,L7,C2 check 3",
          "key_frames": "L3,L25,C4 check 9", "merging": "L17 check 10"}


class Judge:
    """Each rule yields its promises and name, whether the case kept them, its time and a detail."""

    def __init__(self, record):
        self.of = of = defaultdict(list)
        for each in sorted(record, key=lambda each: each["at"]):
            of[each["kind"]].append(each)
        self.is_hall = "hall" in of["start"][0]["options"]
        self.ends = defaultdict(lambda: {"at": inf, "until": inf}, {each["id"]: each for each in of["end"]})
        self.shades = {each["id"]: each["shade"] for each in of["lecture"]}
        self.pauses, self.seen, self.first = defaultdict(list), defaultdict(dict), defaultdict(lambda: inf)
        for each in of["switch"]:
            if each["to"] == "no":
                self.pauses[each["of"]].append([each["at"], each["until"], inf, inf])
            for pause in self.pauses[each["of"]]:
                if each["to"] == "yes" and pause[2] == inf:
                    pause[2:] = each["at"], each["until"]
        for visit in filter(lambda each: each["frames"], of["visit"]):
            name, began = visit["id"], visit["frames"][0][0]
            self.first[name] = min(self.first[name], began)
            for kind, things in (("frames", [each for each in visit["frames"] if each[2] < 3]),
                                 ("numbers", visit["pictures"])):
                for at, thing, *_ in things:  # those of a joiner, or just after a stall, may be old
                    if at > began + 1 and not visit["stalls"] and not self.near(at, visit["host"], 3, 0):
                        self.seen[name, kind][thing] = min(self.seen[name, kind].get(thing, inf), at)

    def near(self, at, hosts, after=6, before=1.5, hows=AWAY):
        return [each for each in self.of["fault"] if each["at"] - before < at < each["until"] + after
                and each["host"].startswith(hosts) and (not hows or each["how"] in hows)]

    def is_undone(self, made, read=inf, hosts="control"):
        """By a restore, as docs/control.md allows."""
        return any(each["host"].startswith(hosts) and each["since"] is not None and each["since"] - 0.5 < made
                   < each["until"] and each["at"] < read for each in self.of["fault"])

    def was_restored(self, before):
        return any(each["host"].startswith("control") and each["since"] is not None and each["at"] < before
                   for each in self.of["fault"])

    def is_public(self, name, at):
        return at < self.ends[name]["at"] - 0.5 and not any(a - 1.5 < at < d + 6.5 for a, _, _, d in self.pauses[name])

    def is_private(self, name, at):
        return any(b + 0.7 < at < c for _, b, c, _ in self.pauses[name])

    def office(self):
        of = self.of
        for each in of["api"]:
            if each["expects"] and not (each["status"] == 404 and self.was_restored(each["until"])):
                yield "C34 answers", each["status"] == each["expects"], each["at"], each
            if not self.near(each["until"], OFFICE, 17, hows=None) and not each["path"].endswith(("end", "remove")):
                yield "C45,C46 answers in 5 s", each["until"] < each["at"] + 5, each["at"], each
        for each in of["switch"]:
            yield "C14 keeps its id", each["id"] == each["of"], each["at"], each
        for read in of["list"]:
            yield "C38 sorted", read["order"] == sorted(read["order"]), read["at"], ""
            last = {each["id"]: each for each in sorted(of["booking"] + of["removal"], key=lambda each: each["at"])
                    if each["until"] <= read["at"]}
            for name, change in last.items():
                got = read["got"].get(name)
                if change["kind"] == "removal":
                    if not self.was_restored(read["until"]) or not any(
                            0 < each["at"] - change["at"] < 30 and each["id"] == name for each in of["repeat"]):
                        yield "C34,C42 stays removed", not got, read["until"], name
                elif not self.is_undone(change["until"], read["until"]):
                    yield "C40,C45 booking kept", got and got[0] == change["title"], read["until"], (change, got)
                    if got and change["is_change"] and not self.was_restored(read["until"]):
                        yield "C15 field left out", got[1] == 7, read["until"], name
        for each in of["state"]:
            plan = each["plan"] or {}
            yield "C39,C42 stays open", each["state"] in ("open", "live") and not each["has"], each["at"], each
            if agents := [agent for agent in plan.get("agents", []) if agent]:
                yield "C66 two hosts", len(set(agents)) == len(agents), each["at"], plan
        for each in of["hosts"]:
            for host, state in each["states"].items():
                if any(fault["host"] == host and fault["how"] in ("kill", "pause", "empty", "restore")
                       and fault["at"] + 6 < each["at"] < fault["until"] - 2 for fault in of["fault"]):
                    if not self.near(each["at"], OFFICE, hows=None):
                        yield "C57,C161 shown lost", state != "up", each["at"], host
        for each in of["launch"]:
            yield "C107 works once", not each["first"] == each["second"] == 303, each["at"], each
            if each["first"] == 403 and not self.was_restored(each["until"]) or not (
                    self.was_restored(each["until"]) or self.near(each["at"], (*OFFICE, "relay"), hows=None)
                    or self.near(each["until"], (*OFFICE, "relay"), hows=None)):
                yield "C104 signs in", each["first"] == 303, each["at"], each
            if each["first"] == 303 and not self.is_undone(each["at"]) and not self.is_undone(each["until"] + 2):
                yield ("C113 name kept", of["students"][0]["rows"].get(each["who"]) == f"N {each['who']}", each["at"],
                       each["who"])

    def doors(self):
        of = self.of
        for each in filter(lambda each: each["status"] not in (0, 503), of["probe"]):
            what, status, at, host = each["what"], each["status"], each["at"], each["host"]
            if what in REFUSALS and not (self.was_restored(at) and what in ("too early", "taken")):
                yield REFUSALS[what][0], status in REFUSALS[what][1:], at, each
            elif what == "door":
                word = [word for word in of["revocation"] if word["who"] == each["who"] and word["at"] < at][-1]
                if word["code"] == 0:
                    yield ("C98 undone" if word["undoes"] else "C43,C97,C99,C100 revoked" if "relay" in host
                           else "C137,C138 revoked"), status == (200 if word["undoes"] else 403), at, (each, word)
            elif what == "join":
                end = self.ends[each["id"]]
                if self.first[each["id"]] + 2 < at and each["until"] < end["at"]:
                    yield "C25,C48,C84,L27 open", status == 200, at, each
                if at > end["until"] + 3 and not self.near(at, host):
                    yield "C27,C31,C42,L83 stays ended", status != 200, at, each
            elif what == "timed":
                if each["until"] < each["least"] - 1 and each["booked"] < each["least"] - 3:
                    yield "C14,C25 not early", status != 410, at, each
                if at > each["most"] + 3 and not self.near(at, (*OFFICE, host), hows=(*AWAY, "clock", "disk", "stall",
                                                                                      "fill")):
                    yield "C25 ends on time", status != 200, at, each
        for each in of["shelf"]:
            yield "C134,C139 only its own", set(each["got"]) <= {each["id"]}, each["at"], each

    def visits(self):
        rows = {each["id"]: each["rows"] for each in self.of["attendance"]}
        for each in self.of["visit"]:
            name, at, host, frames = each["id"], each["at"], each["host"], each["frames"]
            end = self.ends[name]["at"]
            if frames:
                yield "L1,C1 chain", not each["faults"], at, each["faults"][:2]
                wrong = [picture for picture in each["pictures"] if picture[2] != self.shades[name]]
                yield "C26,C71,L12 own presenter", not wrong, wrong[0][0] if wrong else at, (host, wrong[:2])
                yield "C26 own captions", all(line.startswith(name) for line in each["lines"]), at, each["lines"]
                yield "C150,L131 once", len(set(each["lines"])) == len(each["lines"]), at, each["lines"]
                told = [when for when, source in each["sources"] if source == 3 and when < end]
                yield "L27 not told of an end", not told, told[0] if told else at, host
                yield ("C27,C29 nothing after the end", frames[-1][0] < self.ends[name]["until"] + 3
                       or self.near(frames[-1][0], host), frames[-1][0], host)
            is_calm = not any(fault["at"] - 6 < at < fault["until"] + 12 and not fault["host"].startswith("recorder")
                              and fault["how"] in (*AWAY, "retire") for fault in self.of["fault"])
            if self.first[name] + 2 < at < end - 4:
                yield ("C84,C88 let in", each["status"] in (0, 101, 503) or self.near(at, host), at,
                       (host, each["status"]))
                if is_calm and each["status"] == 101 and each["refusal"] is None:
                    yield "L23,L82 joins in 3 s", frames and frames[0][0] < at + 3, at, (host, frames[:1])
            if each["stalls"]:
                continue
            for (a, *_), (b, *_) in itertools.pairwise(frames):
                faults = self.near(a, ("relay", "agent", "ingest", "encoder"), 7)
                if b < end and len(faults) < 2 and not self.near(a, host, 1) and a > frames[0][0] + 1:
                    yield "L41,C48,C80 no gap of 0.5 s", b - a <= 0.5, a, (host, round(b - a, 2))
            for (_, a, _), (when, b, _) in itertools.pairwise(each["pictures"]):
                yield "L12,L98 goes on", b >= a - 3, when, (host, a, b)
            if each["who"] and each["seated"] and (watched := min(each["heard"], end) - each["seated"]) > 3:
                seconds, called = rows[name].get(each["who"], [0, ""])
                slack = 12 if self.near(each["heard"], host, before=6) else 2.5
                yield ("C115 attendance at most", seconds <= each["until"] - each["seated"] + slack, at,
                       (each["who"], host, round(watched), seconds))
                if not (self.is_undone(each["seated"]) or self.is_undone(each["until"] + 6) or self.is_undone(
                        each["seated"], each["until"] + 20, host)):
                    yield ("C115,C117 attendance kept", seconds >= watched - slack, at,
                           (each["who"], host, round(watched), seconds))
                yield "C116 name", called in ("", f"N {each['who']}"), at, called
        for each in self.of["attendance"]:
            yield "C118 byte order mark", each["has_mark"] or not each["rows"], each["at"], ""

    def captions(self):
        for read in self.of["transcript"]:
            counts = Counter(read["lines"])
            for each in self.of["caption"]:
                if each["id"] == read["id"] and each["until"] < read["at"] - 1 and not self.near(
                        read["at"], read["host"]) and not any(
                        fault["how"] == "power" and 0 < fault["at"] - each["until"] + 0.5 < 2
                        for fault in self.of["fault"]):
                    yield ("C151,L136,L138 transcript", counts[each["text"]] == 1, each["at"],
                           (read["host"], each["text"]))

    def recording(self, held):
        name, where = held["id"], (held["host"], held["id"])
        frames, numbers = self.seen[name, "frames"], self.seen[name, "numbers"]
        leads = {}  # from an epoch's captures to the students' time
        for checksum, epoch, captured in held["frames"]:
            if checksum in frames:
                leads[epoch] = min(leads.get(epoch, inf), frames[checksum] - captured)
        sound = sorted(captured + leads[epoch] for epoch, captured in held["sound"] if epoch in leads)
        kept, played = {each[0] for each in held["frames"]}, {each[0] for each in held["pictures"]}
        cuts = [fault for fault in self.of["fault"] if fault["how"] == "power" and fault["host"] == held["host"]]

        def is_owed(at):  # a recorder keeps all but the last second before a power cut
            return self.is_public(name, at) and not any(-0.5 < each["at"] - at < 1.2 for each in cuts)

        for checksum, at in frames.items():
            if self.is_private(name, at):
                yield "C119 private frames", checksum not in kept, at, where
            elif is_owed(at):
                yield "C121,C123,C124,C125,C126 frames kept", checksum in kept, at, where
        for number, at in numbers.items():
            if self.is_private(name, at):
                yield "C119 private pictures", number not in played, at, where
            elif is_owed(at):  # the copy codes a small change only four times a second
                yield "C127,C145 pictures played", not played.isdisjoint(range(number - 9, number + 10)), at, where
            if is_owed(at) and number - 12 in numbers and number + 12 in numbers and (
                    numbers[number + 12] - numbers[number - 12] < 1):
                index = bisect.bisect(sound, at - 0.2)
                yield "C121,C125 sound kept", index < len(sound) and sound[index] < at + 0.2, at, where
        if self.pauses[name]:
            private = [at for at in sound if self.is_private(name, at)]
            yield "C119 private sound", not private, (private or [held["at"]])[0], (where, len(private))
        for each in filter(lambda each: each["id"] == name, self.of["caption"]):
            times, text = (each["at"], each["until"]), each["text"]
            if all(self.is_private(name, at) for at in times) and times[1] < times[0] + 5:
                yield "C119 private captions", text not in held["captions"] + held["played"], times[0], where
            if all(map(is_owed, times)) and self.first[name] < times[0] and times[1] < times[0] + 5:
                yield ("C121,C144 captions played", held["played"].count(text) == 1, times[0],
                       (where, text, text in held["captions"]))
        order = [int(line.split()[1]) for line in held["played"]]
        yield "C151 captions in order", order == sorted(order), held["at"], (where, [
            pair for pair in itertools.pairwise(order) if pair[0] > pair[1]])
        back = [(a[0], b[0]) for a, b in itertools.pairwise(held["pictures"]) if b[0] < a[0] - 3]
        yield "C144 copy goes on", not back, held["at"], (where, back)
        yield ("C26,C69,C120 copy of one lecture", all(each[1] == self.shades[name] for each in held["pictures"])
               and all(line.startswith(name) for line in held["captions"]), held["at"], where)

    def recordings(self):
        of = self.of
        for name in self.shades:
            copies = [each for each in of["archive"] if each["id"] == name]
            if deletions := [each for each in of["deletion"] if each["id"] == name and (
                    each["is_confirmed"] or "did not answer" in each["text"])]:
                if deletions[-1]["is_confirmed"]:
                    yield ("C131 stays deleted", not any(each["frames"] or each["pictures"] for each in copies),
                           deletions[-1]["at"], name)
                continue
            if self.seen[name, "numbers"]:
                yield "C130 listed ready", f"{name}  ready" in of["library"][0]["answer"][1], copies[0]["at"], name
            for held in sorted(copies, key=lambda each: -len(each["frames"]))[:2]:  # a third need not have it
                yield from self.recording(held)
        for each in of["export"]:
            held = next(held for held in of["archive"] if (held["id"], held["host"]) == (each["id"], each["host"]))
            numbers = {picture[0] for picture in each["pictures"]}
            yield "C141 export", each["code"] == 0 and all(not numbers.isdisjoint(range(number - 9, number + 10))
                                                           for number, _ in held["pictures"]), each["at"], each["text"]

    def servers(self):
        of = self.of
        yield "C156,C160,L141 well again", of["status"][0]["answer"][0] == 0, of["status"][0]["at"], of["status"][0]
        yield "L51 no crash", not of["crash"], of["status"][0]["at"], of["crash"]
        for each in of["log"]:
            yield "C95 no secret in a log", not each["secrets"], each["at"], each["host"]
            yield "L149 logs are JSON", not each["odd"], each["at"], each
        for each in of["swarm"]:
            for check, rule in CHECKS.items():
                if each["judged"].get(check):
                    yield rule, not each["violations"][check], each["at"], each["violations"]

    def cases(self):
        return itertools.chain(self.office(), self.doors(), self.visits(), self.captions(), self.recordings(),
                               self.servers())


def damages(judge):
    """For each kind of entry, ways to spoil all of that kind."""
    def change(**fields):
        return lambda each: fields

    def everything(each):
        frames = judge.seen[each["id"], "frames"]
        return {"frames": [[checksum, 1, at] for checksum, at in frames.items()],
                "sound": [[1, at] for at in frames.values()], "captions": [one["text"] for one in judge.of["caption"]],
                "pictures": [[number, 9] for number in sorted(judge.seen[each["id"], "numbers"], reverse=True)],
                "played": each["played"][::-1]}

    names = [each["id"] for each in judge.of["removal"] + judge.of["booking"]]
    return [
        {"api": lambda each: {"status": 409, "at": each["at"] - 9}, "switch": change(id="x"),
         "list": change(order=[2, 1], got={name: ["x", 1] for name in names}),
         "state": change(state="ended", plan={"agents": [1, 1]}),
         "hosts": lambda each: {"states": dict.fromkeys(each["states"], "up")}, "launch": change(first=303, second=303),
         "students": change(rows={}), "probe": change(status=200), "shelf": change(got=["x"]),
         "attendance": lambda each: {"has_mark": False, "rows": dict.fromkeys(each["rows"], [999, "x"])},
         "transcript": change(lines=[]), "archive": everything, "library": change(answer=[0, ""]),
         "export": change(pictures=[], code=3), "status": change(answer=[1, ""]), "log": change(secrets=1, odd=["x"]),
         "swarm": change(violations=dict.fromkeys(CHECKS, 1))},
        {"probe": change(status=410), "launch": change(first=403), "attendance": change(rows={}),
         "archive": change(frames=[], sound=[], pictures=[], played=[]), "log": change(kind="crash"),
         "visit": lambda each: {"faults": ["x"], "lines": ["x", "x"], "sources": [[each["at"], 3]], "status": 403}},
        {"visit": lambda each: {"frames": [[each["at"] + 4 + n, *frame[1:]] for n, frame in enumerate(each["frames"])],
                                "pictures": [[at, -9 * number, 9] for at, number, _ in each["pictures"]]}}]


def report(record):
    judge, counts, broken = Judge(record), Counter(), defaultdict(list)
    start, faults = judge.of["start"][0]["at"], judge.of["fault"]
    print("faults:", *(f"{each['at'] - start:.1f}-{each['until'] - start:.1f} {each['how']} {each['host']} "
                       f"{each['way'] or each['off'] or ''};" for each in faults
                       if each["how"] != "power" or each["host"] == "relay-1"))
    found = []
    for rule, is_kept, at, detail in judge.cases():
        counts[rule] += 1
        found += [] if is_kept else [(at, rule, detail)]
    for at, rule, detail in sorted(found, key=lambda each: each[0]):
        if not broken[rule] or at > broken[rule][-1][1] + 4:
            broken[rule].append([at, at, 0, detail])
        broken[rule][-1][1:3] = at, broken[rule][-1][2] + 1
    for rule, spells in broken.items():
        for first, last, count, detail in spells[:6]:
            print(f"BROKEN {rule}: {count} from {first - start:.1f} to {last - start:.1f} s: {str(detail)[:600]}")
    noticed = set()
    for damage in damages(judge):
        spoilt = [each | damage[each["kind"]](each) if each["kind"] in damage else each for each in record]
        noticed |= {rule for rule, is_kept, *_ in Judge(spoilt).cases() if not is_kept}
    print("cases:", "; ".join(f"{rule} {count}" for rule, count in sorted(counts.items())))

    def promises(rules):
        return " ".join(sorted({name for rule in rules for name in rule.split()[0].split(",")},
                               key=lambda name: (name[0], int(name[1:]))))

    print("judged:", promises(counts))
    blind = sorted(set(counts) - noticed)
    return not broken and not blind, (
        f"{len({each['at'] for each in faults})} faults, {sum(counts.values())} cases; {len(counts) - len(blind)} of "
        f"{len(counts)} rules failed on a spoilt record{f', but not {blind}' if blind else ''}; "
        f"broken: {'; '.join(sorted(broken)) or 'none'}")


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        is_right, line = report(json.load(file))
    print(line)
    sys.exit(not is_right)
