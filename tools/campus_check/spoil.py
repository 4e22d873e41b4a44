#!/usr/bin/env python3
"""Shows that judge.py can fail: spoils a run's record once for each rule. Exits 1 if a rule does not notice."""

import argparse
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import frame_rules
from borrowed import ROOT, Verdict, picture_checks, records
from classes import STREAMS
from judge import judge
from record import Entry, Record

Change = Callable[[Entry], Entry]


def in_lectures(change: Callable[[list[Entry]], list[Entry]]) -> Change:
    return lambda read: {"answer": {"lectures": change(read["answer"].get("lectures", []))}}


def swap_status(old: int, new: int) -> Change:
    return lambda entry: {"status": new} if entry["status"] == old else {}


def cut_out(field: str, start: int, end: int) -> Change:
    return lambda entry: {field: entry[field][:start] + entry[field][end:]}


def thin_archive(archive: Entry) -> Entry:
    return {"held": [each for place, each in enumerate(archive["held"]) if place % 20]}


def in_forum(part: str, change: Callable[[list[Entry]], list[Entry]]) -> Change:
    return lambda read: {"answer": read["answer"] | {part: change(read["answer"].get(part, []))}}


def with_counts(change: Callable[[int], int]) -> Change:
    return in_forum("polls", lambda polls: [each | {"counts": list(map(change, each["counts"]))} for each in polls])


def moved(field: str, rooms: int, seconds: float) -> Change:
    return lambda got: {field: [[*shown, room + rooms, at + seconds] for *shown, room, at in got[field]]}


def filled(play: Entry) -> Entry:
    """A picture for each 0.2 s from its first to its last."""
    times = [round(5 * at) for *_, at in play["pictures"]] or [0]
    return {"pictures": [[0, play["pictures"][0][1], at / 5] for at in range(min(times) + 1, max(times))]}


# By rule: the entries to spoil, and their new fields.
DAMAGE: dict[str, tuple[str, Change]] = {
    "timetable.kept": ("read", in_lectures(lambda rows: [row | {"title": "first"} for row in rows])),
    "timetable.same_id": ("write", lambda write: {"answer": {"lecture": write["title"]}}),
    "timetable.one_at_a_time": ("race", swap_status(409, 200)),
    "timetable.answers": ("timetable", swap_status(200, 503)),
    "timetable.open_lectures": ("timetable", in_lectures(lambda rows: rows[3:])),
    "timetable.stays_ended": ("timetable", in_lectures(lambda rows: [row | {"state": "live"} for row in rows])),
    "operator.status": ("status", lambda _: {"code": 1}),
    "operator.upgrade": ("upgrade", lambda _: {"code": -6}),
    "operator.no_crash": ("pulse", lambda _: {"code": -11}),
    "access.good_link": ("door", swap_status(410, 403)),
    "access.undone": ("door", swap_status(200, 403)),
    "access.revoked_at_relay": ("door", swap_status(403, 200)),
    "access.revoked_at_recorder": ("door", swap_status(403, 200)),
    "access.unseated": ("seat", lambda seat: {"last_frame": seat["at"] + 2}),
    "access.page_told": ("page", lambda _: {"states": ["ended"]}),
    "lecture.own": ("door", lambda door: {"answer": door["answer"] | {"lecture": "0" * 16}}),
    "lecture.no_early_end": ("end", lambda end: {"sent": end["sent"] + 3}),
    "lecture.stays_ended": ("door", swap_status(410, 200)),
    "viewers.masked": ("viewer", cut_out("displayed", 100, 118)),
    "viewers.returns": ("viewer", cut_out("displayed", 1, -1)),
    "viewers.join": ("viewer", cut_out("displayed", 0, 90)),
    "viewers.refused": ("viewer", lambda viewer: {"refused": viewer["asked"]}),
    "viewers.told_the_end": ("viewer", lambda _: {"told_ended": []}),
    "page.masked": ("page", lambda look: {"ticks": [tick for tick in look["ticks"] if tick[0] % 10 > 0.6]}),
    "page.returns": ("page", lambda look: {"ticks": look["ticks"] * (look["at"] < look["loaded"] / 1000 + 8)}),
    "page.plays": ("page", lambda _: {"ticks": []}),
    "page.forward": ("page", lambda look: {"ticks": [(at, age + 200 * (at % 10 < 1)) for at, age in look["ticks"]]}),
    "page.no_reload": ("page", lambda look: {"loaded": look["at"]}),
    "page.no_error": ("page", lambda _: {"checksum_failures": 1}),
    "page.told_the_end": ("page", lambda look: {"states": [*look["states"], "live"]}),
    "page.presenter_live": ("presenter", lambda _: {"state": "reconnecting"}),
    "captions.once": ("page", lambda look: {"captions": 2 * look["captions"]}),
    "captions.transcript": ("transcript", cut_out("lines", 5, 9)),
    "captions.in_order": ("page", lambda look: {"captions": ["page 5", *look["captions"]]}),
    "recording.pictures": ("archive", thin_archive),
    "recording.sound": ("archive", thin_archive),
    "recording.captions": ("archive", thin_archive),
    "recording.served": ("subtitles", swap_status(200, 404)),
    "recording.stays_deleted": ("archive", lambda archive: {"held": [*archive["held"], 1]}),
    "rooms.own_picture": ("visit", moved("pictures", 0, -4)),
    "rooms.own_sound": ("visit", moved("tones", 1, 0)),
    "rooms.recorded_picture": ("last play", moved("pictures", 1, 0)),
    "rooms.recorded_sound": ("last play", moved("tones", 0, 4)),
    "rooms.own_recording": ("played", lambda play: {"listed": [*play["listed"], "0" * 16]}),
    "rooms.one_at_a_time": ("clash", swap_status(409, 200)),
    "rooms.turn": ("visit", cut_out("pictures", 0, 10_000)),
    "takeover.forward": ("visit", lambda visit: {"pictures": visit["pictures"][:90] + visit["pictures"][80:]}),
    "takeover.sound": ("viewer", lambda viewer: {"played": [each for each in viewer["played"] if each[2] % 100 > 30]}),
    "record.off": ("last play", filled),
    "record.cut": ("last play", filled),
    "record.on": ("last play", lambda play: {"pictures": [each for each in play["pictures"] if each[2] % 10 > 3]}),
    "record.hidden": ("played", lambda play: {"listed": [play["lecture"]]}),
    "instructor.own_course": ("trespass", swap_status(403, 200)),
    "instructor.let_in": ("poll", swap_status(200, 403)),
    "forum.question_stored": ("forum", in_forum("questions", lambda rows: rows[1:])),
    "forum.own_questions": ("forum", in_forum("questions", lambda rows: [row | {"student": "eve"} for row in rows])),
    "forum.vote_stored": ("forum", with_counts(lambda count: max(count - 1, 0))),
    "forum.counted_once": ("forum", with_counts(lambda count: count + (count > 0))),
    "forum.poll_stored": ("forum", in_forum("polls", lambda rows: rows + rows[:1])),
    "forum.answer_exported": ("answers", cut_out("rows", 0, 1)),
    "forum.first_is_final": ("receipt", lambda receipt: {"choice": int(1000 * receipt["at"]) % 3}),
    "forum.moderated": ("moderation", lambda _: {"word": "dismiss"}),
    "forum.results_held": ("sheet", lambda _: {"counts": [1, 0, 0]}),
    "forum.own_poll": ("sheet", lambda _: {"poll": "1" * 16}),
    "forum.outlasts": ("forum", swap_status(200, 404)),
    "limits.length": ("receipt", lambda _: {"outcome": 1}),
    "limits.questions": ("receipt", lambda _: {"outcome": 1}),
    "limits.not_green": ("status in a fault", lambda _: {"code": 0}),
}


def unnoticed_keys(folder: Path, program: Path, lecture: str) -> set[str]:
    """Adds keys that nobody was owed to the lecture whose students doors.py seats."""
    run = frame_rules.read_run(folder, program, lecture, STREAMS[0])
    dials = frame_rules.dials_of_students(folder, lecture)
    made = run.stream.join_keys

    def unowed(dials: list[int], more: list[records.Event]) -> int:
        run.stream.join_keys, verdict = made | {key.frame: key for key in more}, Verdict()
        picture_checks.check(run, verdict, frame_rules.keys_owed(run, dials))
        return len(verdict.broken["recovery.key_caused"])

    def copies(delay: int) -> list[records.Event]:
        return [replace(made[frame], at=made[frame].at + delay, frame=(*frame[:2], -frame[2], *frame[3:]))
                for frame in owed]

    owed, before = frame_rules.keys_owed(run, dials), unowed(dials, [])
    counts = {"with no student's dial": unowed([], []),
              "with a second key for each dial": unowed(dials, copies(100 * records.MS)),
              "with a key between two dials": unowed(dials, copies(2 * records.SECOND))}
    for damage, count in counts.items():
        print(f"recovery.key_caused, {damage}: {count - before} more violations", flush=True)
    return {f"recovery.key_caused ({damage})" for damage, count in counts.items() if count <= before}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    options = parser.parse_args()
    record = Record(options.folder)
    before = judge(record)
    lectures = record.all("start")[0]["lectures"]
    # A run of the rooms alone has no case for many rules.
    damage = {rule: DAMAGE[rule] for rule in DAMAGE if lectures or rule in before.judged}
    unnoticed = set(before.judged) | set(damage)
    for rule, (what, change) in damage.items():
        whole = record.entries[what]
        record.entries[what] = [each | change(each) for each in whole]
        more = len(judge(record).broken[rule]) - len(before.broken[rule])
        record.entries[what] = whole
        print(f"{rule}: {more} more violations", flush=True)
        if more > 0:
            unnoticed.remove(rule)
    for lecture in lectures[:1]:
        unnoticed |= unnoticed_keys(options.folder, options.program, lecture)
    print("Unnoticed:", ", ".join(sorted(unnoticed)) or "none")
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
