"""Puts the faults of hosts as the second checker takes them: as faults of one lecture's relays and encoders."""

import json
import subprocess
from pathlib import Path

from borrowed import records
from hosts import ROLES
from network import CLIENTS
from record import Entry, Record

KINDS = {"pause": "pause", "cut": "partition"}
# A killed encoder loses its last records.
LAST_RECORDS_S = 3

Signs = dict[str, list[tuple[float, int]]]  # by agent: when an encoder of which slot was at work there


def signs_of_encoders(folder: Path, program: Path, lecture: str) -> Signs:
    signs: Signs = {}
    for host in ROLES["agent"]:
        dump = subprocess.run([program, "dump", folder / "records" / host, "--lecture", lecture,
                               "--event", "made,verified"], capture_output=True).stdout
        signs[host] = [(row["at_us"] / 1e6, int(row["node"] != records.encoder_node(0)))
                       for row in map(json.loads, dump.splitlines()) if "event" in row]
    return signs


def slots_on(signs: Signs, hosts: list[str], fault: Entry) -> list[int]:
    return sorted({slot for host in hosts for at, slot in signs.get(host, [])
                   if fault["sent"] - LAST_RECORDS_S <= at <= fault["at"]})


def end_for(signs: Signs, slot: int, fault: Entry) -> float:
    """It acts on that slot only until another host has it."""
    moves = [at for host, its in signs.items() for at, each in its
             if host != fault["host"] and each == slot and at > fault["sent"]]
    return float(min([fault["at"], *moves]))


def relays_among(hosts: list[str]) -> list[int]:
    return [number for number, name in enumerate(ROLES["relay"], 1) if name in hosts]


def on_the_swarms_clock(folder: Path, note: records.Note) -> records.Note:
    with (folder / "swarm.log").open() as log:
        return records.shifted(note, json.loads(log.readline())["start_us"])


def finish(folder: Path) -> records.Note:
    return on_the_swarms_clock(folder, {"note": "run_end", "at_us": int(1e6 * Record(folder).all("finish")[0]["at"])})


def of_lecture(folder: Path, program: Path, lecture: str) -> list[records.Note]:
    signs = signs_of_encoders(folder, program, lecture)
    notes = []
    for fault in Record(folder).all("fault"):
        note = {"note": "fault", "kind": KINDS.get(fault["how"], "kill"), "from_us": int(1e6 * fault["sent"]),
                "peer_servers": relays_among(fault["peers"]), "peer_encoders": slots_on(signs, fault["peers"], fault),
                "peer_all_viewers": CLIENTS in fault["peers"]}
        struck = [("relay", number, fault["at"]) for number in relays_among([fault["host"]])]
        struck += [("encoder", slot, end_for(signs, slot, fault)) for slot in slots_on(signs, [fault["host"]], fault)]
        notes += [on_the_swarms_clock(folder, note | {"target": target, "id": number, "until_us": int(1e6 * end)})
                  for target, number, end in struck]
    return notes
