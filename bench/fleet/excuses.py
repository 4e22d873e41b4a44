"""Which hosts could not run their own viewers. The rule reads a host's lateness and stolen CPU, and never a gap."""

import json
import statistics
from pathlib import Path
from typing import Any

LATE_MS = 100
STOLEN_PCT = 25
MOST_PACKETS = 1.3  # times its own calm rate, or that of the hosts that kept up
AROUND_S = 5
LEAST_KEPT_UP = 0.9


def mean_of(host: Any, figure: str, seconds: slice = slice(None)) -> float:
    return statistics.fmean([second[figure] for second in host["seconds"][seconds] if figure in second] or [0])


def fell_behind(host: Any) -> bool:
    return bool(host["swarm_late_ms"] >= LATE_MS or mean_of(host, "stolen_pct") >= STOLEN_PCT)


def passed_its_calm_rate(host: Any, seconds: slice) -> bool:
    """Its calm rate for each viewer is that of its median second."""
    rates = [second.get("in_kilopackets", 0) / present if present else None
             for second, present in zip(host["seconds"], host["present"], strict=True)]
    calm, then = ([rate for rate in some if rate] or [0] for some in (rates, rates[seconds]))
    return bool(statistics.fmean(then) > MOST_PACKETS * statistics.median(calm))


def was_flooded(host: Any, calm_hosts: list[Any]) -> bool:
    """Over the run, or around its latest moment. Hosts have equal shares of the viewers."""
    at = int(host["swarm_late_at_s"])
    return any(passed_its_calm_rate(host, seconds) or mean_of(host, "in_kilopackets", seconds)
               > MOST_PACKETS * statistics.median(mean_of(calm, "in_kilopackets", seconds) for calm in calm_hosts)
               for seconds in (slice(None), slice(max(at - AROUND_S, 0), at + AROUND_S)))


def find_excused(hosts: list[Any]) -> list[str]:
    """A host that runs a server never is."""
    swarms = [host for host in hosts if host["role"] == "viewer"]
    calm = [host for host in swarms if not fell_behind(host)]
    return [host["host"] for host in swarms if calm and fell_behind(host) and not was_flooded(host, calm)]


def read_notes(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def copy_with_excuses(records: Path, excused: list[str], copy: Path) -> float:
    """In the copy the excused are owed only safety, and each viewer's link is `excused` or `kept_up`.

    Gives the share that kept up.
    """
    numbers = {note["number"] for host in excused for file in (records / host).glob("*.hfnotes")
               for note in read_notes(file) if note["note"] == "life"}
    viewers = 0
    for file in records.glob("*/*.hf*"):
        twin = copy / file.relative_to(records)
        twin.parent.mkdir(parents=True, exist_ok=True)
        if file.suffix == ".hflog" or file.name == "usage.hfnotes":
            twin.symlink_to(file.resolve())
            continue
        notes = read_notes(file)
        for note in notes:
            if note["note"] == "run_start":
                note["links"] = ["excused", "kept_up"]
            elif note["note"] == "viewer":
                viewers += 1
                note |= ({"link": "excused", "covered": False, "witness": False} if note["number"] in numbers
                         else {"link": "kept_up"})
        twin.write_text("".join(json.dumps(note) + "\n" for note in notes))
    return 1 - len(numbers) / viewers
