#!/usr/bin/python3
"""Fills one host with lectures, and tells what a student of each gets and what its two encoders take.

Both encoders of every lecture run on the same cores, which is what a host of a large pool has once it is full: as
many standbys as leaders. With no --cores the presenters, the ingest host, the relays and the students share them too.
It exits 1 unless every lecture keeps 20 frames a second and whole sound, and those with no film keep 29.

    bench/pool/make_clips.sh clips 1234
    bench/pool/full_host.py clips/slides.ts:4 clips/camera.ts:4 clips/film.ts:16
"""

import argparse
import os
import statistics
import sys
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from campus import Campus, between, lost_sound_ms
from rig import until

LEAST_FOR_ANY, LEAST_FOR_SLIDES = 20, 29
# Students who come meanwhile need a key, and a lecture that has just begun is still finding its gear.
SETTLING_S = 5


@dataclass
class Outcome:
    rate: float
    worst_second: int
    lost_sound_ms: int
    unsent_sound_ms: int
    takeovers: int
    kbit_s: float
    cores: list[float]  # the standby's, and the leader's
    megabytes: list[float]


def usage(pid: int) -> tuple[float, float]:
    """CPU seconds, and the most MB that it has had."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    most_kb = int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), most_kb * 1024e-6


def idle_seconds(cores: set[int]) -> float:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[4]) for row in rows if row[0] in {f"cpu{each}" for each in cores}) / os.sysconf("SC_CLK_TCK")


def scenes_of(clip: Path) -> set[str]:
    return set(clip.with_suffix(".scenes").read_text().split()[::2])


class FullHost(Campus):
    options: argparse.Namespace

    def test_rule(self) -> None:
        clips = [Path(name) for each in self.options.clips for name, _, count in [each.partition(":")]
                 for _ in range(int(count or 1))]
        seconds = self.options.seconds
        callers = self.enterContext(ThreadPoolExecutor(8))
        looped = dict(callers.map(lambda clip: (clip, self.looped(clip, seconds + 120)), set(clips)))
        lectures = dict(callers.map(lambda number: self.book(f"course-{number}", 0, 3600, "--class-size", 2),
                                    range(len(clips))))
        for lecture, clip in zip(lectures, clips):
            self.play(lecture, looped[clip])
        for lecture, ticket in lectures.items():
            self.until_live(lecture)
            self.attend(lecture, ticket, int(seconds / self.options.join_every), SETTLING_S + seconds)
        for lecture in lectures:
            until("its first student's picture", lambda: self.has_picture(lecture))
        time.sleep(SETTLING_S)

        pids = {lecture: list(self.processes(lecture)) for lecture in lectures}
        cores = os.sched_getaffinity(self.agents[1].pid)
        before = {pid: usage(pid)[0] for pair in pids.values() for pid in pair}
        began, idle = time.time(), idle_seconds(cores)
        time.sleep(seconds)
        idle = idle_seconds(cores) - idle
        used = {pid: ((usage(pid)[0] - then) / seconds, usage(pid)[1]) for pid, then in before.items()}
        time.sleep(2)  # for the records to be written
        for agent in self.agents.values():
            self.kill_host(agent)
        outcomes = list(callers.map(lambda lecture, clip: self.outcome(
            lecture, clip, began, sorted(used[pid] for pid in pids[lecture])), lectures, clips))
        for clip in dict.fromkeys(clips):
            self.describe(clip, [outcome for outcome, its in zip(outcomes, clips) if its == clip])
        broken = sum(each.lost_sound_ms > 0 or each.rate < (
            LEAST_FOR_ANY if scenes_of(clip) & {"film", "full_film", "noise"} else LEAST_FOR_SLIDES)
            for each, clip in zip(outcomes, clips))
        print(f"{len(clips)} lectures on {len(cores)} cores: encoders {sum(each for each, _ in used.values()):.1f}, "
              f"idle {idle / seconds:.1f}; {broken} break the rule", flush=True)
        type(self).broken = broken

    def until_live(self, lecture: str) -> None:
        deadline = time.monotonic() + 60
        while "leads" not in self.states(lecture).values() and time.monotonic() < deadline:
            time.sleep(0.2)

    def has_picture(self, lecture: str) -> bool:
        records = self.folder / lecture / "records"
        return any(records.glob("*")) and bool(self.of_first_student(lecture, "displayed"))

    def outcome(self, lecture: str, clip: Path, began: float, used: list[tuple[float, float]]) -> Outcome:
        seconds = self.options.seconds
        shown = between(self.of_first_student(lecture, "displayed"), began, began + seconds)
        if scenes_of(clip) == {"full_film"}:
            # An input that is decoded too late is captured again, which is no new frame. 0.7.0 does not tell.
            captures = self.of_encoders(lecture, "captured")
            if changes := {each["frame"] for each in captures if each.get("guess")}:
                shown = [each for last, each in zip(shown, shown[1:])
                         if not changes.isdisjoint(range(last["frame"] + 1, each["frame"] + 1))]
        by_second = Counter(int(each["at_us"] / 1e6 - began) for each in shown)
        played = between(self.of_first_student(lecture, "played"), began, began + seconds)
        made = between(self.of_encoders(lecture, "made"), began, began + seconds)
        return Outcome(len(shown) / seconds, min(by_second[each] for each in range(seconds)),
                       lost_sound_ms(played) if played else 1000 * seconds,
                       lost_sound_ms(between(self.of_encoders(lecture, "sounded"), began, began + seconds)),
                       len(between(self.of_encoders(lecture, "led"), began, began + seconds)),
                       sum(each["bytes"] for each in made if each["frame_kind"] != "join_key") * 8e-3 / seconds,
                       [cores for cores, _ in used], [megabytes for _, megabytes in used])

    @staticmethod
    def describe(clip: Path, outcomes: list[Outcome]) -> None:
        rates = [each.rate for each in outcomes]
        cores = [statistics.mean(each.cores[role] for each in outcomes) for role in (-1, 0)]
        megabytes = [max(each.megabytes[role] for each in outcomes) for role in (-1, 0)]
        print(f"{len(outcomes)} {clip.stem}: {min(rates):.1f} to {max(rates):.1f} fps, "
              f"worst second {min(each.worst_second for each in outcomes)}; "
              f"{max(each.lost_sound_ms for each in outcomes)} ms of sound lost, "
              f"{max(each.unsent_sound_ms for each in outcomes)} unsent; "
              f"{sum(each.takeovers for each in outcomes)} takeovers; "
              f"{statistics.mean(each.kbit_s for each in outcomes):.0f} kbit/s; "
              f"cores {cores[0]:.2f} + {cores[1]:.2f}; MB {megabytes[0]:.0f} + {megabytes[1]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("clips", nargs="+", metavar="NAME.ts[:COUNT]")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--join-every", type=float, default=10, metavar="SECONDS", help="in each lecture")
    parser.add_argument("--cores", default=Campus.encoders_cores, help="of the encoders, as for taskset")
    FullHost.options = parser.parse_args()
    FullHost.encoders_cores = FullHost.options.cores
    result = unittest.TextTestRunner(verbosity=0).run(unittest.TestSuite([FullHost("test_rule")]))
    sys.exit(0 if result.wasSuccessful() and not FullHost.broken else 1)


if __name__ == "__main__":
    main()
