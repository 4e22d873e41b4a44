"""Adds to the record what can be read only once the lectures are over."""

import json
import re
import subprocess
from contextlib import suppress

from borrowed import archive_file, until
from campus import Campus
from classes import Lecture
from hosts import ROLES

RECORDERS = ROLES["recorder"]


def note_viewers(campus: Campus, lecture: Lecture) -> None:
    """Copies what each of the swarm's viewers saw and heard into the record."""
    events = ("asked", "refused", "told_ended", "displayed", "played")
    viewers: dict[str, dict[str, list[tuple[float, int, int]]]] = {}
    dump = subprocess.check_output([campus.program, "dump", campus.folder / "records", "--lecture", lecture.stream,
                                    "--node", "viewers", "--event", ",".join(events)])
    for row in map(json.loads, dump.splitlines()):
        if "event" in row:
            seen = viewers.setdefault(row["viewer"], {name: [] for name in events})
            seen[row["event"]].append((row["at_us"] / 1e6, int(row.get("checksum", "0"), 16), row.get("report", 0)))
    for who, seen in viewers.items():
        campus.note("viewer", who=who, stream=lecture.stream, lecture=lecture.id, **seen)


def note_late_swarm(campus: Campus) -> None:
    log = (campus.folder / "swarm.log").read_text()
    start = json.loads(log.partition("\n")[0])["start_us"] / 1e6
    for second, late_ms in re.findall(r"(\d+) of \d+ s.*RUNNING LATE for (\d{3,}) ms", log):
        campus.note("stall", host=f"of the swarm, {late_ms} ms,", sent=start + int(second) - 5, at=start + int(second))


def note_copies(campus: Campus, lecture: Lecture) -> None:
    """A recorder that lost its disk may still be making its copy."""
    listed = {}

    def are_equal() -> bool:
        for host in RECORDERS:
            answer = campus.ask("replay", host, f"/recordings?ticket={lecture.ticket}", lecture=lecture.id)["answer"]
            listed.update({host: each for each in answer.get("recordings", []) if each["ended"]})
        return len(listed) == len(RECORDERS) and len({each["seconds"] for each in listed.values()}) == 1

    with suppress(AssertionError):
        until("equal copies", are_equal)
    for host, recording in listed.items():
        campus.ask("subtitles", host, recording["url"] + "captions.vtt", lecture=lecture.id)


def note_archives(campus: Campus) -> None:
    for host in RECORDERS:
        for folder in (campus.hosts[host].disk / host).glob("*/"):
            held = archive_file.contents(folder)
            campus.note("archive", host=host, lecture=folder.name,
                        held=[each[1] if isinstance(each, tuple) else each for each in held],
                        sound_numbers=[each[0] for each in held if isinstance(each, tuple)])


def gather(campus: Campus, lectures: list[Lecture], recorded: list[Lecture]) -> None:
    note_late_swarm(campus)
    for lecture in lectures:
        note_viewers(campus, lecture)
    for lecture in recorded:
        note_copies(campus, lecture)
    note_archives(campus)
