#!/usr/bin/env python3
"""Judges a run's records by the twelve checks, from `holdfast dump` alone. Exits 1 if any fails."""
import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import fleet as servers
import life as viewers
from blocks import Blocks
from fleet import Fleet, Line
from fleet_checks import Counts, check_fleet, check_totals
from life import Life, Timeline
from safety_checks import check_chains, check_counts, check_gate, count_seats
from spans import MS
from timing_checks import check_timing, measure
from verdict import Verdict

PROGRAM = Path(__file__).resolve().parents[2] / "build" / "holdfast"
# Deals each viewer's lines to one shard. Python would be too slow at this.
DEAL = """{
  id = substr($0, index($0, "\\"viewer\\":\\"") + 10, 16)
  if (!(id in pipe)) pipe[id] = folder "/" (seen++ % shards)
  print > pipe[id]
}
END { for (shard = 0; shard < shards; ++shard) printf "" > (folder "/" shard) }"""


class Judge:
    def __init__(self, server_lines: Iterable[Line], clock_error: int) -> None:
        self.fleet = Fleet(server_lines, clock_error)
        self.blocks = Blocks(self.fleet)
        self.verdict = Verdict(self.fleet.start)
        self.counts = Counts(self.fleet, self.blocks, self.verdict)

    def judge_shard(self, lines: Iterable[Line]) -> Verdict:
        timelines: dict[str, Timeline] = defaultdict(Timeline)
        for line in lines:
            timelines[line["viewer"]].add(self.fleet, line)
        verdict = Verdict(self.fleet.start)
        for viewer, timeline in timelines.items():
            if viewer not in self.fleet.lives:
                verdict.fail("join.no_record", self.fleet.start, f"no note names viewer {viewer}")
                continue
            life = Life(viewer, timeline, self.fleet, self.blocks, verdict)
            check_gate(life)
            restarts = check_chains(life)
            check_counts(life, self.counts)
            count_seats(life)
            measure(life)
            if life.note["covered"]:
                check_timing(life, restarts)
        return verdict

    def conclude(self, shards: Iterable[Verdict]) -> Verdict:
        check_fleet(self.fleet, self.blocks, self.verdict)
        for shard in shards:
            self.verdict.add(shard)
        check_totals(self.fleet, self.verdict)
        return self.verdict


def dump_command(program: Path, records: Path, events: Iterable[str]) -> list[str]:
    return [str(program), "dump", str(records), "--event", ",".join(events)]


def read_dump(command: list[str]) -> Iterator[Line]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dump:
        yield from map(json.loads, dump.stdout or [])
    if dump.returncode:
        raise subprocess.CalledProcessError(dump.returncode, command)


def read_servers(program: Path, records: Path) -> Iterator[Line]:
    """A filtered dump leaves out the notes."""
    for notes in records.rglob("*.hfnotes"):
        yield from map(json.loads, notes.read_text().splitlines())
    yield from read_dump(dump_command(program, records, servers.EVENTS))


def judge_pipe(pipe: Path) -> Verdict:
    with pipe.open() as lines:
        return JUDGE.judge_shard(map(json.loads, lines))


def judge_in_shards(command: list[str], shards: int) -> list[Verdict]:
    with tempfile.TemporaryDirectory() as folder, multiprocessing.get_context("fork").Pool(shards) as pool:
        pipes = [Path(folder) / str(shard) for shard in range(shards)]
        for pipe in pipes:
            os.mkfifo(pipe)
        verdicts = pool.map_async(judge_pipe, pipes, chunksize=1)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as dump:
            subprocess.run(["awk", "-v", f"folder={folder}", "-v", f"shards={shards}", DEAL], stdin=dump.stdout,
                           check=True)
        if dump.returncode:
            raise subprocess.CalledProcessError(dump.returncode, command)
        return verdicts.get()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--clock-error-ms", type=int, default=0)
    parser.add_argument("--shards", type=int, default=4)
    args = parser.parse_args()
    # A global, so that the forked shards share it and it is never pickled.
    JUDGE = Judge(read_servers(args.program, args.records), args.clock_error_ms * MS)
    result = JUDGE.conclude(judge_in_shards(dump_command(args.program, args.records, viewers.EVENTS), args.shards))
    result.show()
    sys.exit(1 if result.counts else 0)
