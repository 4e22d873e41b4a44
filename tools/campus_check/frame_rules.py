"""The second checker's rules for one lecture. They excuse only a fault on a viewer's own route, by its length."""

import gc
from heapq import merge
from operator import attrgetter
from pathlib import Path

import fault_notes
from borrowed import (Run, Verdict, chain_checks, fleet_checks, member_checks, picture_checks, progress_checks, records,
                      seat_checks)
from record import Record

# The spacing of keys, and time for the request to reach the encoder.
LONGEST_WAIT_FOR_A_KEY = 2500 * records.MS


def read_run(folder: Path, program: Path, lecture: str, stream: str) -> Run:
    gc.disable()
    # The swarm of 0.6.0 knows a lecture by its stream's name alone.
    both = records.read(folder / "records", program, "--lecture", stream)
    servers = records.read(folder / "records", program, "--lecture", lecture).events
    both.events = list(merge((each for each in both.events if each.node == "viewers"),
                             (each for each in servers if each.node != "viewers"), key=attrgetter("at")))
    both.notes += fault_notes.of_lecture(folder, program, lecture)
    # The lectures are ended before the swarm stops.
    both.notes.append(fault_notes.finish(folder))
    return Run(both, 0)


def dials_of_students(folder: Path, lecture: str) -> list[int]:
    """When the students of doors.py, who are in no swarm, asked for a seat. They all attend the first lecture."""
    record = Record(folder)
    seats = record.all("seat") if lecture == record.all("start")[0]["lectures"][0] else []
    return [fault_notes.on_the_swarms_clock(folder, {"at_us": int(1e6 * seat["sent"])})["at_us"] for seat in seats]


def keys_owed(run: Run, dials: list[int]) -> set[records.FrameId]:
    """Each dial is owed only the next key. They come so often that a span after each would excuse every key."""
    keys = sorted(run.stream.join_keys.values(), key=attrgetter("at"))
    firsts = ((dial, next((key for key in keys if key.at >= dial), None)) for dial in dials)
    return {key.frame for dial, key in firsts if key and key.at - dial <= LONGEST_WAIT_FOR_A_KEY}


def check(folder: Path, program: Path, lecture: str, stream: str) -> Verdict:
    run, verdict = read_run(folder, program, lecture, stream), Verdict()
    picture_checks.check(run, verdict, keys_owed(run, dials_of_students(folder, lecture)))
    for checks in (chain_checks, fleet_checks, member_checks, progress_checks):
        checks.check(run, verdict)
    for viewer in run.covered:
        seat_checks.check_answers(run, viewer, verdict)
    return verdict
