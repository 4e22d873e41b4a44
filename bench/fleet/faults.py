"""Turns a scenario's events on servers into the single faults that host.py causes."""

import random
from collections.abc import Iterator
from typing import Any

KINDS = ("kill", "pause", "slow", "partition")


def is_for_swarms(event: Any) -> bool:
    return any("cohort" in side or side.get("role") == "its_viewers" for side in (event["who"], event.get("peer", {})))


def draw(value: Any, chance: random.Random) -> Any:
    return chance.uniform(*value) if isinstance(value, list) else value


def relays_of_sites(scenario: Any, name: str | None = None) -> list[int]:
    return [relay for site in scenario["sites"] if name in (None, site["name"])
            for relay in range(site["relays"][0], site["relays"][1] + 1)]


def name_relays(scenario: Any, side: Any, chance: random.Random) -> list[int]:
    if "site" in side:
        return relays_of_sites(scenario, side["site"])
    if "relays" in side:
        among = range(side["relays"][0], side["relays"][1] + 1)
        return chance.sample(among, min(side.get("pick", len(among)), len(among)))
    return list(side.get("relay_ids", []))


def times_of(event: Any, chance: random.Random) -> Iterator[float]:
    at_s, repeat = draw(event["at_s"], chance), event.get("repeat")
    yield at_s
    while repeat and (at_s := at_s + draw(repeat["every_s"], chance)) <= repeat["until_s"]:
        yield at_s


def find_obstacle(event: Any) -> str | None:
    role, peer_role = event["who"].get("role"), event.get("peer", {}).get("role")
    if is_for_swarms(event):
        return "part a hub from its viewers" if role == "hub" else None
    if event["kind"] not in KINDS:
        return f"cause a `{event['kind']}`"
    if "after_key_ms" in event:
        return "wait for a key (`after_key_ms`)"
    if event.get("effect") == "hold":
        return "`hold` a partition's packets"
    return None if peer_role in (None, "other_servers") else f"cut a server off from `{peer_role}` alone"


def plan_faults(scenario: Any, seed: int) -> list[dict[str, Any]]:
    """Each names `relay_ids` or a `role`. Faults of control are left out, since none runs."""
    faults = []
    for index, event in enumerate(scenario["events"]):
        if obstacle := find_obstacle(event):
            raise SystemExit(f"events[{index}]: a test on many hosts cannot {obstacle}")
        if is_for_swarms(event) or event["who"].get("role") == "control":
            continue
        chance = random.Random(f"{seed} {index}")
        for at_s in times_of(event, chance):
            fault = {name: draw(event[name], chance) for name in ("for_s", "share", "stale_s") if name in event}
            fault |= {"at_s": at_s, "kind": event["kind"], "state": event.get("state", "kept"),
                      "role": event["who"].get("role"), "lecture": event["who"].get("lecture"),
                      "relay_ids": name_relays(scenario, event["who"], chance)}
            if peer := event.get("peer"):
                others = [relay for relay in relays_of_sites(scenario) if relay not in fault["relay_ids"]]
                fault |= {"direction": event.get("direction", "both"), "from_encoders": "role" in peer,
                          "from_relays": others if "role" in peer else name_relays(scenario, peer, chance)}
            faults.append(fault)
    return faults
