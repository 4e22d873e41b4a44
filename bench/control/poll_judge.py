"""Judges a run of poll.py by the students' own record."""

import csv
import json
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from poll_plan import Phase, Plan, name_of

Event = dict[str, Any]
ALL_ANSWER_WITHIN_S, CONFIRMED_WITHIN_S = 10, 2
# As for bench/fleet. A swarm that is later makes freezes of its own, and hides others in modelled time.
MOST_LATE_MS = 100


def spread(values: list[float]) -> str:
    values = sorted(values) or [float("nan")]
    return ", ".join(f"{name} {values[min(int(len(values) * share), len(values) - 1)]:.2f} s"
                     for name, share in (("half", 0.5), ("90%", 0.9), ("99%", 0.99), ("last", 1)))


class Judge:
    def __init__(self, plan: Plan, records: Path) -> None:
        self.plan = plan
        self.misses: list[str] = []
        self.swarms = {each.parent.relative_to(records): each.read_text() for each in records.rglob("swarm.log")}
        self.events = [json.loads(line) for each in records.rglob("answers.jsonl")
                       for line in each.read_text().splitlines()]
        [forum] = records.rglob("forum.json")
        self.forum = json.loads(forum.read_text())
        self.rows = list(csv.DictReader(forum.with_name("answers.csv").read_text("utf-8-sig").splitlines()))

    def require(self, holds: bool, miss: str) -> None:
        if not holds:
            self.misses.append(miss)

    def judge_swarms(self) -> None:
        worst = []
        for host, log in sorted(self.swarms.items()):
            found = re.search(r"was (\d+) ms late at worst, at (\S+) s", log)
            if not found:
                self.misses.append(f"the swarm of {host} did not last: {log.splitlines()[-1:]}")
                continue
            worst.append(int(found[1]))
            self.require(worst[-1] <= MOST_LATE_MS, f"the swarm of {host} ran {found[1]} ms late at {found[2]} s")
            self.require("overflowed" not in log, f"the sockets of the swarm of {host} overflowed")
        print("the most that each swarm ran late, in ms:", *sorted(worst))

    def judge_picture(self, phase: Phase) -> None:
        watching = sum(int(count) for log in self.swarms.values()
                       for count in re.findall(rf"^ *{phase.until_s} of \d+ s:.* (\d+) watching", log, re.M))
        froze = {each["viewer"] for each in self.events
                 if each["event"] == "froze" and phase.from_s <= each["at_s"] < phase.until_s}
        print(f"{phase.name}, from {phase.from_s} s: {len(froze)} froze, and {watching} were watching at its end")
        self.require(not froze, f"{phase.name}: {len(froze)} froze")
        self.require(watching == self.plan.students, f"{phase.name}: {watching} were watching at its end")

    def judge_counts(self, phase: Phase, poll: str, of: dict[str, dict[int, Event]]) -> None:
        [(number, counts)] = [(at + 1, each["counts"]) for at, each in enumerate(self.forum["polls"])
                              if each["poll"] == poll]
        counted = [(row["student"], int(row["choice"]) - 1) for row in self.rows if row["poll"] == str(number)]
        confirmed, given = (Counter((name_of(student), each["choice"]) for student, each in of[event].items())
                            for event in ("stored", "answered"))
        is_once = (confirmed <= Counter(counted) <= given
                   and Counter(dict(enumerate(counts))) == Counter(choice for _, choice in counted))
        print("  " + ", ".join(f"{len(of[event])} {event}" for event in ("shown", "answered", "stored", "refused"))
              + f"; {len(counted)} counted" + (", each confirmed one exactly once" if is_once else ""))
        self.require(len(of["stored"]) == self.plan.students, f"{phase.name}: {len(of['stored'])} have a receipt")
        self.require(is_once, f"{phase.name}: the counts are not those of the students' record")

    def judge_times(self, phase: Phase, of: dict[str, dict[int, Event]]) -> None:
        for event in ("shown", "answered", "stored"):
            print(f"  from its opening until {event}:",
                  spread([each["at_s"] - phase.from_s for each in of[event].values()]))
        late = sum(each["at_s"] - phase.from_s > ALL_ANSWER_WITHIN_S for each in of["answered"].values())
        self.require(late == 0, f"{phase.name}: {late} answered after {ALL_ANSWER_WITHIN_S} s")
        in_real_time = {student for student, each in of["shown"].items() if not each["modelled"]}
        for who, students in (("all", set(of["stored"])), ("those in real time", in_real_time & set(of["stored"]))):
            waits = [of["stored"][each]["at_s"] - of["answered"][each]["at_s"] for each in students]
            print(f"  from an answer to its receipt, for {who} ({len(waits)}):", spread(waits))
            is_quick = sum(wait <= CONFIRMED_WITHIN_S for wait in waits) >= 0.99 * len(waits)
            self.require(is_quick or phase.victim is not None, f"{phase.name}: of {who}, over 1% waited too long")

    def judge(self) -> int:
        """Gives the exit code."""
        self.judge_swarms()
        for phase in self.plan.phases:
            self.judge_picture(phase)
            if not phase.has_poll:
                continue
            poll = self.forum["by_phase"][phase.name]
            of: dict[str, dict[int, Event]] = defaultdict(dict)
            for each in self.events:
                if each.get("poll") == poll:
                    of[each["event"]][each["viewer"]] = each
            self.judge_counts(phase, poll, of)
            self.judge_times(phase, of)
        print(*(f"MISSED: {each}" for each in self.misses) if self.misses else ["All holds."], sep="\n")
        return 1 if self.misses else 0
