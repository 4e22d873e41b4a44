"""The scenario of a load test that is given none: the viewers of never-quiet.json, grown to fit the hosts."""

import argparse
import json
from typing import Any

from layout import ROOT

DURATION_S, BRIEF_S = 100, 30
SEATS_PER_VIEWER = 1.6
FULL_CAP_MBPS = 8
STARVED_SHARE = 0.1
LECTURES_APART_FRAMES = 210  # so that they do not all turn a page at once


def add_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("with --region")
    group.add_argument("--viewers-per-relay", type=int, default=500)
    group.add_argument("--threads", type=int, default=2, help="of each relay")
    group.add_argument("--lectures", type=int, default=1, help="with several, each has a run of hosts as its home")
    group.add_argument("--stream-scale", type=float, default=1, help="multiplies the size of every frame")
    group.add_argument("--calm", action="store_true", help="no faults of servers")
    group.add_argument("--starve", type=int, default=0, metavar="HOSTS",
                       help="busy processes take most of the first so many relay hosts, for 30%% of the run")
    group.add_argument("--brief", action="store_true", help=f"{BRIEF_S} s and three faults, to try the hosts out")


def plan_faults(relays: range, arguments: argparse.Namespace) -> list[dict[str, Any]]:
    """The relays that are named lie evenly over the fleet."""
    def fault(at_s: float, kind: str, who: int | str, for_s: float | None) -> dict[str, Any]:
        target: dict[str, Any] = {"role": who} if isinstance(who, str) else {"relay_ids": [who]}
        if who == "encoder" and arguments.lectures > 1:
            target["lecture"] = "lecture-0"
        event = {"at_s": at_s, "kind": kind, "who": target, "for_s": for_s}
        return event | ({"peer": {"role": "other_servers"}, "effect": "drop"} if kind == "partition" else {})

    one, two, three = (len(relays) * eighths // 8 for eighths in (1, 3, 5))
    if arguments.brief:
        return [fault(14, "partition", three, 1), fault(18, "pause", "hub", 1), fault(22, "kill", "encoder", 3)]
    return [fault(42, "kill", one, 5), fault(45, "pause", two, 3), fault(48, "partition", three, 3),
            fault(54, "kill", "hub", 5), fault(61, "pause", "hub", 3), fault(68, "partition", "hub", 3),
            fault(76, "kill", relays[-1], None), fault(84, "kill", "encoder", 5)]


def plan_starving(pace: float, hosts: int) -> list[dict[str, Any]]:
    return [{"at_s": 42 * pace, "kind": "slow", "who": {"relay_ids": list(range(hosts))}, "for_s": 30 * pace,
             "share": STARVED_SHARE}] if hosts else []


def plan_cohorts(scenario: Any, relays: range, pace: float, arguments: argparse.Namespace) -> list[dict[str, Any]]:
    """A fifth join within 10 s. A starved relay's viewers are reported apart."""
    def cohort(name: str, link: str, count: int, homes: range) -> dict[str, Any]:
        return {"name": name, "link": link, "count": count, "relays": [homes[0], homes[-1]],
                "joins": [{"from_s": 3, "to_s": 30 * pace, "count": count - count // 5},
                          {"from_s": 40 * pace, "to_s": 50 * pace, "count": count // 5}]}

    starved, others = relays[:arguments.starve], relays[arguments.starve:]
    share = len(others) * arguments.viewers_per_relay / sum(each["count"] for each in scenario["cohorts"])
    cohorts = [cohort(each["name"], each["link"], max(round(each["count"] * share), 1), others)
               | {"witness": each.get("witness", False)} for each in scenario["cohorts"]]
    if starved:
        scenario["links"]["starved"] = scenario["links"]["campus"] | {"covered": False}
        cohorts.append(cohort("starved", "starved", len(starved) * arguments.viewers_per_relay, starved))
    return cohorts


def divide_into_lectures(scenario: Any, count: int) -> Any:
    """The first lecture keeps the cohorts' names, and so has all the faults of viewers."""
    cohorts = []
    for cohort in scenario["cohorts"]:
        homes = range(cohort["relays"][0], cohort["relays"][1] + 1)
        for index in range(count):
            joins = [wave | {"count": len(range(index, wave["count"], count))} for wave in cohort["joins"]
                     if wave["count"] > index]
            if joins:
                cohorts.append(cohort | {
                    "name": f"{cohort['name']}-{index}" if index else cohort["name"], "lecture": f"lecture-{index}",
                    "count": sum(wave["count"] for wave in joins), "joins": joins,
                    "relays": [homes[len(homes) * index // count], homes[(len(homes) * (index + 1) - 1) // count]]})
    lectures = [{"name": f"lecture-{index}", "first_frame": index * LECTURES_APART_FRAMES} for index in range(count)]
    return scenario | {"lectures": lectures, "cohorts": cohorts}


def grow_scenario(arguments: argparse.Namespace, regions: list[tuple[float, list[str]]]) -> Any:
    relays = range(sum(len(hosts) for _, hosts in regions))
    if len(relays) < 2 + arguments.starve or arguments.lectures < 1:
        raise SystemExit("name a lecture or more, and two or more relay hosts that are not starved")
    duration_s = BRIEF_S if arguments.brief else DURATION_S
    pace = duration_s / DURATION_S
    scenario = json.loads((ROOT / "scenarios/never-quiet.json").read_text())
    stream = scenario["stream"]
    stream["key_bytes"] = round(stream["key_bytes"] * arguments.stream_scale)
    stream["max_mbps"] = FULL_CAP_MBPS * arguments.stream_scale
    for kind in stream["kinds"].values():
        kind["change_bytes"] = round(kind["change_bytes"] * arguments.stream_scale)
    sites: list[dict[str, Any]] = []
    for round_trip_ms, hosts in regions:
        first = sites[-1]["relays"][1] + 1 if sites else 0
        sites.append({"name": f"region-{len(sites)}", "core_rtt_ms": round_trip_ms, "core_loss_pct": 0,
                      "relays": [first, first + len(hosts) - 1], "egress_mbps": 10000, "threads": arguments.threads,
                      "max_viewers": round(arguments.viewers_per_relay * SEATS_PER_VIEWER) + 10})
    cohorts = plan_cohorts(scenario, relays, pace, arguments)
    share = sum(each["count"] for each in cohorts) / sum(each["count"] for each in scenario["cohorts"])
    events = [event for event in scenario["events"] if "cohort" in event["who"] and not arguments.brief]
    for event in events:
        event["who"]["pick"] = max(round(event["who"]["pick"] * share / arguments.lectures), 1)
        event["repeat"]["until_s"] = DURATION_S - 8
    events += ([] if arguments.calm else plan_faults(relays, arguments)) + plan_starving(pace, arguments.starve)
    scenario |= {"name": "many-hosts", "summary": "The viewers of never-quiet, on a real fleet.",
                 "duration_s": duration_s, "sites": sites, "cohorts": cohorts, "events": events}
    return divide_into_lectures(scenario, arguments.lectures) if arguments.lectures > 1 else scenario
