#!/usr/bin/env python3
"""stricter.py RECORD...: rules that `../almanac/verdict.py` lacks, or has in a kinder form. It spoils each too."""
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import verdict  # noqa: E402

PATH = ("relay", "agent", "ingest", "encoder")


def visits(judge):
    for each in judge.of["visit"]:
        name, host, frames, at = each["id"], each["host"], each["frames"], each["at"]
        last = min(each["until"], judge.ends[name]["at"])
        if each["stalls"] or not each["seated"] or each["refusal"] is not None:
            continue
        if frames and not judge.near(frames[-1][0], host, 1) and len(judge.near(frames[-1][0], PATH, 7)) < 2:
            yield "L41 plays to the end", frames[-1][0] > last - 0.7, frames[-1][0], (host, last - frames[-1][0])
        if judge.first[name] < at and not any(fault["at"] < last and at < fault["until"] and fault["host"] == host
                                              for fault in judge.of["fault"]):
            times = [at, *(frame[0] for frame in frames if frame[0] < last), last]
            gap, began = max((b - a, a) for a, b in itertools.pairwise(times))
            yield "L22 never 10 s with nothing", gap < 10, began, (host, gap)
            for line in judge.of["caption"]:
                if line["id"] == name and each["seated"] + 1 < line["at"] and line["until"] < min(
                        last, each["heard"]) - 2:
                    yield "C150,L131 each caption shown", line["text"] in each["lines"], line["at"], (
                        host, line["text"])
        for (_, a, _), (when, b, _) in itertools.pairwise(each["pictures"]):
            yield "L12 no step back", b >= a, when, (host, a, b)


def doors(judge):
    for each in judge.of["probe"]:
        if each["what"] == "join" and judge.first[each["id"]] + 2 < each["at"] < judge.ends[each["id"]]["at"] - 2:
            if not judge.near(each["at"], each["host"], 3):
                yield "C48,C84 a sound relay answers", each["status"] == 200, each["at"], each


def recordings(judge):
    deleted = {each["id"] for each in judge.of["deletion"]}
    for held in judge.of["archive"]:
        name, where = held["id"], (held["host"], held["id"])
        kept, pauses = {each[0] for each in held["frames"]}, judge.pauses[name]
        is_owed = name not in deleted and held in sorted(
            (each for each in judge.of["archive"] if each["id"] == name), key=lambda each: -len(each["frames"]))[:2]
        for checksum, at in judge.seen[name, "frames"].items():
            if any(b + 0.35 < at < c for _, b, c, _ in pauses):
                yield "C119 no private frame at any recorder", checksum not in kept, at, where
        for each in judge.of["caption"]:
            if each["id"] == name and any(b < each["at"] and each["until"] < c for _, b, c, _ in pauses):
                yield ("C119 no private caption at any recorder", each["text"] not in held["captions"] + held["played"],
                       each["at"], (where, each["text"]))
            elif each["id"] == name and is_owed and judge.first[name] < each["at"] and each["until"] < judge.ends[
                    name]["at"] - 0.5 and not any(a - 1 < each["until"] and each["at"] < d + 3 for a, *_, d in pauses):
                yield "C121 captions from 3 s on", each["text"] in held["played"], each["at"], (where, each["text"])


def cases(record):
    judge = verdict.Judge(record)
    return itertools.chain(visits(judge), doors(judge), recordings(judge))


def spoil(record):
    """The earlier checker's three ways, and one more."""
    damages = verdict.damages(verdict.Judge(record)) + [{"visit": lambda each: {
        "frames": each["frames"][:1], "lines": each["lines"][::-2]}}]
    for damage in damages:
        spoil_of = {kind: way for kind, way in damage.items() if kind != "visit" or damage is not damages[1]}
        yield [each | spoil_of[each["kind"]](each) if each["kind"] in spoil_of else each for each in record]


def report(path):
    record, counts, broken = json.loads(Path(path).read_text()), Counter(), defaultdict(list)
    start = next(each["at"] for each in record if each["kind"] == "start")
    for rule, is_kept, at, detail in cases(record):
        counts[rule] += 1
        if not is_kept:
            broken[rule].append((round(at - start, 1), str(detail)[:200]))
    blind = set(counts) - {rule for spoilt in spoil(record) for rule, is_kept, *_ in cases(spoilt) if not is_kept}
    print(f"{path}: {sum(counts.values())} cases by {len(counts)} rules; passed though spoilt: {sorted(blind)}")
    for rule, found in broken.items():
        print(f"  BROKEN {rule}: {len(found)} of {counts[rule]}: {sorted(found)[:6]}")
    return bool(broken or blind)


sys.exit(any([report(each) for each in sys.argv[1:]]))
