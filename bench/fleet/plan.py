#!/usr/bin/env python3
"""Writes the folder that every host of a load test needs: the fleet's config, the scenario and the faults.

It holds fresh secrets, so keep it out of version control. README.md has the steps.
"""

import argparse
import ipaddress
import json
import secrets
import socket
import subprocess
import tomllib
from collections.abc import Iterable
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from layout import (ADMIN_PORT, ENCODER_ADMIN_PORTS, ENCODER_HOSTS, ENCODER_PORTS, FLEET_PORT, MOST_LECTURES, PROGRAM,
                    ROOT, VIEWER_PORT, Layout, read_lectures)

DURATION_S, BRIEF_S = 100, 30
SEATS_PER_VIEWER = 1.6
VOTERS = 5
FULL_CAP_MBPS = 8
STARVED_SHARE = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder to write")
    parser.add_argument("--encoders", required=True, metavar="HOST,HOST")
    parser.add_argument("--region", required=True, action="append", metavar="RTT_MS:HOST,HOST...",
                        help="a region's real round trip to the encoders, and its hosts")
    parser.add_argument("--judge", metavar="HOST", help="where judge.py will run; by default the first encoder's")
    parser.add_argument("--viewers-per-relay", type=int, default=500)
    parser.add_argument("--threads", type=int, default=2, help="of each relay")
    parser.add_argument("--lectures", type=int, default=1, help="with several, each has a run of hosts as its home")
    parser.add_argument("--stream-scale", type=float, default=1, help="multiplies the size of every frame")
    parser.add_argument("--calm", action="store_true", help="no faults of servers")
    parser.add_argument("--starve", type=int, default=0, metavar="HOSTS",
                        help="busy processes take most of the first so many relay hosts, for 30%% of the run")
    parser.add_argument("--brief", action="store_true", help=f"{BRIEF_S} s and three faults, to try the hosts out")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def plan_faults(layout: Layout) -> list[dict[str, Any]]:
    """The relays that are named lie evenly over the fleet."""
    def fault(at_s: float, kind: str, who: int | str, for_s: float | None) -> dict[str, Any]:
        target: dict[str, Any] = {"role": who} if isinstance(who, str) else {"relay_ids": [who]}
        if who == "encoder" and len(layout.streams) > 1:
            target["lecture"] = layout.streams[0]
        event = {"at_s": at_s, "kind": kind, "who": target, "for_s": for_s}
        return event | ({"peer": {"role": "other_servers"}, "effect": "drop"} if kind == "partition" else {})

    one, two, three = (len(layout.relays) * eighths // 8 for eighths in (1, 3, 5))
    if layout.duration_s == BRIEF_S:
        return [fault(14, "partition", three, 1), fault(18, "pause", "hub", 1), fault(22, "kill", "encoder", 3)]
    return [fault(42, "kill", one, 5), fault(45, "pause", two, 3), fault(48, "partition", three, 3),
            fault(54, "kill", "hub", 5), fault(61, "pause", "hub", 3), fault(68, "partition", "hub", 3),
            fault(76, "kill", layout.relays[-1], None), fault(84, "kill", "encoder", 5)]


def plan_starving(layout: Layout, hosts: int) -> list[dict[str, Any]]:
    pace = layout.duration_s / DURATION_S
    return [{"at_s": 42 * pace, "kind": "slow", "who": {"relay_ids": list(range(hosts))}, "for_s": 30 * pace,
             "share": STARVED_SHARE}] if hosts else []


def plan_cohorts(scenario: Any, layout: Layout, arguments: argparse.Namespace) -> list[dict[str, Any]]:
    """A fifth join within 10 s. A starved relay's viewers are reported apart."""
    pace = layout.duration_s / DURATION_S

    def cohort(name: str, link: str, count: int, relays: range) -> dict[str, Any]:
        return {"name": name, "link": link, "count": count, "relays": [relays[0], relays[-1]],
                "joins": [{"from_s": 3, "to_s": 30 * pace, "count": count - count // 5},
                          {"from_s": 40 * pace, "to_s": 50 * pace, "count": count // 5}]}

    starved, others = layout.relays[:arguments.starve], layout.relays[arguments.starve:]
    share = len(others) * arguments.viewers_per_relay / sum(each["count"] for each in scenario["cohorts"])
    cohorts = [cohort(each["name"], each["link"], max(round(each["count"] * share), 1), others)
               | {"witness": each.get("witness", False)} for each in scenario["cohorts"]]
    if starved:
        scenario["links"]["starved"] = scenario["links"]["campus"] | {"covered": False}
        cohorts.append(cohort("starved", "starved", len(starved) * arguments.viewers_per_relay, starved))
    return cohorts


def divide_into_lectures(scenario: Any, streams: list[str]) -> Any:
    """The first lecture keeps the cohorts' names, and so has all the faults of viewers."""
    cohorts = []
    for cohort in scenario["cohorts"]:
        homes = range(cohort["relays"][0], cohort["relays"][1] + 1)
        for index, stream in enumerate(streams):
            joins = [wave | {"count": len(range(index, wave["count"], len(streams)))} for wave in cohort["joins"]
                     if wave["count"] > index]
            if joins:
                cohorts.append(cohort | {
                    "name": f"{cohort['name']}-{index}" if index else cohort["name"], "lecture": stream,
                    "count": sum(wave["count"] for wave in joins), "joins": joins,
                    "relays": [homes[len(homes) * index // len(streams)],
                               homes[(len(homes) * (index + 1) - 1) // len(streams)]]})
    return scenario | {"lectures": [{"name": stream} for stream in streams], "cohorts": cohorts}


def plan_scenario(arguments: argparse.Namespace, layout: Layout, regions: list[tuple[float, list[str]]]) -> Any:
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
    cohorts = plan_cohorts(scenario, layout, arguments)
    share = sum(each["count"] for each in cohorts) / sum(each["count"] for each in scenario["cohorts"])
    events = [event for event in scenario["events"] if "cohort" in event["who"] and not arguments.brief]
    for event in events:
        event["who"]["pick"] = max(round(event["who"]["pick"] * share / len(layout.streams)), 1)
        event["repeat"]["until_s"] = DURATION_S - 8
    scenario |= {"name": "many-hosts", "summary": "The viewers of never-quiet, on a real fleet.",
                 "duration_s": layout.duration_s, "sites": sites, "cohorts": cohorts, "events": events}
    return divide_into_lectures(scenario, layout.streams) if len(layout.streams) > 1 else scenario


def plan_simulation(scenario: Any, layout: Layout) -> Any:
    """The same run for `sim`, in which each of a relay's threads has a core."""
    return scenario | {"sites": [site | {"cores": site["threads"]} for site in scenario["sites"]],
                       "events": scenario["events"] + layout.faults}


def plan_voters(sites: list[dict[str, Any]]) -> list[int]:
    """From the regions in turn."""
    regions = [range(site["relays"][0], site["relays"][1] + 1) for site in sites]
    return [relay for turn in range(VOTERS) for region in regions for relay in region[turn:turn + 1]][:VOTERS]


def write_configs(plan: Path, layout: Layout, scenario: Any, placements: dict[str, Any]) -> None:
    """One for each lecture's encoders, and holdfast.toml for the relays."""
    fleet = {"secret": secrets.token_hex(), "admin_token": layout.admin_token}
    relays = {relay: {key: site[key] for key in ("max_viewers", "egress_mbps", "threads")}
              | {"site": site["name"], "advertise": f"{layout.relay_hosts[relay]}:{VIEWER_PORT}"}
              for site in scenario["sites"] for relay in range(site["relays"][0], site["relays"][1] + 1)}

    def write(name: str, sections: dict[str, Any], listed: Iterable[int]) -> None:
        sections |= {f"relays.{relay}": relays[relay] for relay in listed}
        # These JSON values are good TOML too.
        (plan / f"{name}.toml").write_text("".join(
            f"[{section}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
            for section, keys in sections.items()))

    for index, stream in enumerate(layout.streams):
        lecture = fleet | {"stream": stream, "voters": placements[stream]["voters"],
                           "encoder": [f"{host}:{ENCODER_PORTS + index}" for host in layout.hosts[:ENCODER_HOSTS]]}
        encoder = {"listen": f"0.0.0.0:{ENCODER_PORTS + index}", "max_mbps": scenario["stream"]["max_mbps"],
                   "admin_listen": f"127.0.0.1:{ENCODER_ADMIN_PORTS + index}"}
        write(stream, {"fleet": lecture, "encoder": encoder}, placements[stream]["relays"])
    write("holdfast", {"fleet": lecture if len(layout.streams) == 1 else fleet,
                       "access": {"signing_keys": [secrets.token_hex()]},
                       "relay": {"listen": f"0.0.0.0:{VIEWER_PORT}", "fleet_listen": f"0.0.0.0:{FLEET_PORT}",
                                 "admin_listen": f"127.0.0.1:{ADMIN_PORT}"}}, layout.relays)


def place_lectures(plan: Path, layout: Layout, program: Path) -> dict[str, str]:
    """Writes the bulletin that control would, and returns the environment that makes a relay follow it."""
    keys = tomllib.loads(subprocess.check_output([program, "secret", "--pair"], text=True))
    lines = [str(plan / "scenario.json"), keys["signing_keys"][0]]
    for index in range(len(layout.streams)):
        lines += [f"{socket.gethostbyname(host)}:{ENCODER_PORTS + index}" for host in layout.hosts[:ENCODER_HOSTS]]
    for host in layout.relay_hosts:
        lines += [f"{socket.gethostbyname(host)}:{FLEET_PORT}", f"{host}:{VIEWER_PORT}"]
    signed = subprocess.check_output([program.parent / "first_bulletin"], input="\n".join(lines), text=True)
    (plan / "bulletin").write_text(signed)
    # No control service answers there.
    return {"HOLDFAST_CONTROL_ADDRESS": f"{layout.hosts[0]}:{FLEET_PORT}",
            "HOLDFAST_CONTROL_PUBLIC_KEYS": keys["public_keys"][0]}


def write_fleet(plan: Path, layout: Layout, scenario: Any, program: Path) -> dict[str, str]:
    """Returns the environment of the relays and the swarms."""
    def ticket(stream: str) -> str:
        return subprocess.check_output(
            [program, "ticket", "--bare", "--stream", stream, "--config", plan / "holdfast.toml"], text=True).strip()

    if len(layout.streams) == 1:
        everywhere = {"relays": layout.relays, "voters": plan_voters(scenario["sites"])}
        write_configs(plan, layout, scenario, {layout.streams[0]: everywhere})
        return {"HOLDFAST_TICKET": ticket(layout.streams[0])}
    environment = place_lectures(plan, layout, program)
    placements = read_lectures(plan)
    write_configs(plan, layout, scenario, placements)
    front_door, = placements.keys() - layout.streams
    return environment | {"HOLDFAST_TICKET": ticket(front_door),
                          "HOLDFAST_LECTURE_TICKETS": ",".join(map(ticket, layout.streams))}


def write_certificates(plan: Path, hosts: list[str]) -> None:
    """One for each relay, from an authority that the swarms trust."""
    def issue(name: str, *more: object) -> None:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", f"/CN={name}", "-keyout", plan / f"{name}.key", "-out", plan / f"{name}.pem",
                        *map(str, more)], check=True, capture_output=True)

    def kind_of(host: str) -> str:
        try:
            ipaddress.ip_address(host)
        except ValueError:
            return "DNS"
        return "IP"

    issue("authority")
    for host in hosts:
        issue(host, "-CA", plan / "authority.pem", "-CAkey", plan / "authority.key",
              "-addext", f"subjectAltName={kind_of(host)}:{host}", "-addext", "basicConstraints=CA:FALSE")


def main() -> None:
    arguments = parse_arguments()
    regions = [(float(rtt), hosts.split(",")) for rtt, _, hosts in (text.partition(":") for text in arguments.region)]
    encoders = arguments.encoders.split(",")
    layout = Layout([*encoders, *(host for _, hosts in regions for host in hosts)], arguments.judge or encoders[0],
                    BRIEF_S if arguments.brief else DURATION_S, secrets.token_hex(),
                    [f"lecture-{index}" for index in range(arguments.lectures)], {}, [])
    if not 0 < arguments.lectures <= MOST_LECTURES:
        raise SystemExit(f"--lectures: from 1 to {MOST_LECTURES}")
    if len(encoders) != ENCODER_HOSTS or len(layout.relays) < 2 + arguments.starve:
        raise SystemExit("name two encoders, and two or more other hosts that are not starved")
    plan = arguments.plan
    plan.mkdir(mode=0o700, parents=True, exist_ok=True)
    scenario = plan_scenario(arguments, layout, regions)
    (plan / "scenario.json").write_text(json.dumps(scenario, indent=1))
    write_certificates(plan, layout.relay_hosts)
    faults = ([] if arguments.calm else plan_faults(layout)) + plan_starving(layout, arguments.starve)
    layout = replace(layout, environment=write_fleet(plan, layout, scenario, arguments.program), faults=faults)
    (plan / "simulated.json").write_text(json.dumps(plan_simulation(scenario, layout), indent=1))
    (plan / "layout.json").write_text(json.dumps(asdict(layout), indent=1))
    print(f"{sum(each['count'] for each in scenario['cohorts'])} viewers on {len(layout.relays)} relays")


if __name__ == "__main__":
    main()
