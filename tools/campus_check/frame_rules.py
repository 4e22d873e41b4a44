"""The promises of safety, by the second checker's rules, from what the servers and the swarm recorded of a lecture."""

import gc
from heapq import merge
from operator import attrgetter
from pathlib import Path

from borrowed import Run, Verdict, chain_checks, fleet_checks, member_checks, records


def check(folder: Path, program: Path, lecture: str, stream: str) -> Verdict:
    gc.disable()
    # The swarm knows a lecture by its stream's name alone.
    both = records.read(folder / "records", program, "--lecture", stream)
    servers = records.read(folder / "records", program, "--lecture", lecture).events
    both.events = list(merge(both.events, (each for each in servers if each.node != "viewers"), key=attrgetter("at")))
    run, verdict = Run(both, 0), Verdict()
    chain_checks.check(run, verdict)
    fleet_checks.check(run, verdict)
    member_checks.check_declarations(run, verdict)
    counts = [(each.event, run.views.counted(each)) for each in run.views.declarations]
    for viewer in run.viewers.values():
        member_checks.check_counted(run, viewer, counts, verdict)
    return verdict
