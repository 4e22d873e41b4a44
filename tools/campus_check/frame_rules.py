"""The second checker's rules for one lecture. They excuse only a fault on a viewer's own route, by its length."""

import gc
from heapq import merge
from operator import attrgetter
from pathlib import Path

import fault_notes
from borrowed import (Run, Verdict, chain_checks, fleet_checks, member_checks, picture_checks, progress_checks, records,
                      seat_checks)


def check(folder: Path, program: Path, lecture: str, stream: str) -> Verdict:
    gc.disable()
    # The swarm of 0.6.0 knows a lecture by its stream's name alone.
    both = records.read(folder / "records", program, "--lecture", stream)
    servers = records.read(folder / "records", program, "--lecture", lecture).events
    both.events = list(merge((each for each in both.events if each.node == "viewers"),
                             (each for each in servers if each.node != "viewers"), key=attrgetter("at")))
    both.notes += fault_notes.of_lecture(folder, program, lecture)
    # The lectures are ended before the swarm stops.
    both.notes.append(fault_notes.finish(folder))
    run, verdict = Run(both, 0), Verdict()
    for checks in (chain_checks, fleet_checks, member_checks, picture_checks, progress_checks):
        checks.check(run, verdict)
    for viewer in run.covered:
        seat_checks.check_answers(run, viewer, verdict)
    return verdict
