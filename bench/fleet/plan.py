#!/usr/bin/env python3
"""Writes the folder that every host of a load test needs: the fleet's config, the scenario and the faults.

It holds fresh secrets, so keep it out of version control. README.md has the steps.
"""

import argparse
import ipaddress
import json
import math
import secrets
import socket
import subprocess
import tomllib
from collections.abc import Iterable
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

import never_quiet
from faults import is_for_swarms, plan_faults, relays_of_sites
from layout import (ADMIN_PORT, ENCODER_ADMIN_PORTS, ENCODER_PORTS, ENCODERS_S, FLEET_PORT, MOST_LECTURES, PROGRAM,
                    VIEWER_PORT, Layout, Lecture)

VOTERS = 5


def parse_arguments() -> argparse.Namespace:
    def names(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder to write")
    parser.add_argument("--encoders", required=True, type=names, metavar="HOST,HOST...")
    world = parser.add_mutually_exclusive_group(required=True)
    world.add_argument("--scenario", type=Path)
    world.add_argument("--region", action="append", metavar="RTT_MS:HOST,HOST...",
                       help="in place of a scenario: a region's real round trip to the encoders, and its relays' hosts")
    parser.add_argument("--relays", type=names, default=[], metavar="HOST,HOST...",
                        help="one for each of the scenario's relays, by rising id")
    parser.add_argument("--viewers", type=names, default=[], metavar="HOST,HOST...",
                        help="by default each relay's host runs the viewers whose home it is")
    parser.add_argument("--judge", metavar="HOST", help="where judge.py will run; by default the first encoder's")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults of servers")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    never_quiet.add_options(parser)
    return parser.parse_args()


def choose_scenario(arguments: argparse.Namespace) -> tuple[Any, list[str]]:
    """Also gives the relays' hosts."""
    if arguments.scenario:
        return json.loads(arguments.scenario.read_text(encoding="utf-8-sig")), arguments.relays
    regions = [(float(rtt), hosts.split(",")) for rtt, _, hosts in (text.partition(":") for text in arguments.region)]
    return never_quiet.grow_scenario(arguments, regions), [host for _, hosts in regions for host in hosts]


def screen_lead_s(lecture: Any) -> float:
    """Encoders start before the run, so the screen has already looped whole times."""
    fps, loop = lecture["stream"]["fps"], sum(phase["frames"] for phase in lecture["stream"]["phases"])
    return float((lecture.get("first_frame", 0) + loop * math.ceil(ENCODERS_S * fps / loop)) / fps)


def deal_lectures(scenario: Any, hosts: list[str]) -> list[Lecture]:
    """The hosts take the encoders in turn."""
    lectures: list[Lecture] = []
    for index, named in enumerate(scenario.get("lectures", [{"name": "lecture"}])):
        own = scenario | named
        if own.get("from_s") or own.get("to_s", own["duration_s"]) < own["duration_s"]:
            raise SystemExit(f"lectures[{index}]: no control runs, so `from_s` and `to_s` cannot be kept")
        if own.get("encoders", 1) > len(hosts):
            raise SystemExit("--encoders: a lecture's two encoders need two hosts")
        dealt = sum(len(lecture.hosts) for lecture in lectures)
        its_hosts = [hosts[(dealt + slot) % len(hosts)] for slot in range(own.get("encoders", 1))]
        lectures.append(Lecture(own["name"], its_hosts, screen_lead_s(own), [], None))
    if len(lectures) > MOST_LECTURES:
        raise SystemExit(f"lectures: a test on many hosts runs at most {MOST_LECTURES}")
    return lectures


def plan_voters(scenario: Any) -> list[int]:
    """From the sites in turn."""
    sites = [relays_of_sites(scenario, site["name"]) for site in scenario["sites"]]
    return [relay for turn in range(VOTERS) for site in sites for relay in site[turn:turn + 1]][:VOTERS]


def write_configs(plan: Path, layout: Layout, scenario: Any, placements: dict[str, Any]) -> None:
    """One for each lecture's encoders, and holdfast.toml for the relays."""
    fleet = {"secret": secrets.token_hex(), "admin_token": layout.admin_token}
    relays = {relay: {"max_viewers": site["max_viewers"], "egress_mbps": site["egress_mbps"],
                      "threads": site.get("threads", 1), "site": site["name"],
                      "advertise": f"{layout.relays[relay]}:{VIEWER_PORT}"}
              for site in scenario["sites"] for relay in relays_of_sites(scenario, site["name"])}

    def write(name: str, sections: dict[str, Any], listed: Iterable[int]) -> None:
        sections |= {f"relays.{relay}": relays[relay] for relay in listed}
        # These JSON values are good TOML too.
        (plan / f"{name}.toml").write_text("".join(
            f"[{section}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
            for section, keys in sections.items()))

    for index, lecture in enumerate(layout.lectures):
        placement = placements[lecture.stream]
        own = fleet | {"stream": lecture.stream, "voters": placement["voters"],
                       "encoder": [f"{host}:{ENCODER_PORTS + index}" for host in lecture.hosts]}
        encoder = {"listen": f"0.0.0.0:{ENCODER_PORTS + index}",
                   "admin_listen": f"127.0.0.1:{ENCODER_ADMIN_PORTS + index}"}
        write(f"lecture-{index}", {"fleet": own, "encoder": encoder}, placement["relays"])
    write("holdfast", {"fleet": fleet if "lectures" in scenario else own,
                       "access": {"signing_keys": [secrets.token_hex()]},
                       "relay": {"listen": f"0.0.0.0:{VIEWER_PORT}", "fleet_listen": f"0.0.0.0:{FLEET_PORT}",
                                 "admin_listen": f"127.0.0.1:{ADMIN_PORT}"}}, layout.relays)


def plan_lectures(plan: Path, layout: Layout, scenario: Any, program: Path, signing_key: str) -> Any:
    lines = [str(plan / "simulated.json"), signing_key]
    if "lectures" in scenario:
        for index, lecture in enumerate(layout.lectures):
            lines += [f"{socket.gethostbyname(host)}:{ENCODER_PORTS + index}" for host in lecture.hosts]
        for host in layout.relays.values():
            lines += [f"{socket.gethostbyname(host)}:{FLEET_PORT}", f"{host}:{VIEWER_PORT}"]
    planned = subprocess.run([program.parent / "plan_lectures"], input="\n".join(lines), text=True,
                             stdout=subprocess.PIPE)
    if planned.returncode != 0:
        raise SystemExit(2)
    return json.loads(planned.stdout)


def write_fleet(plan: Path, layout: Layout, scenario: Any, program: Path) -> Layout:
    """Adds what the lectures are granted, and the environment of the relays and the swarms."""
    def ticket(stream: str) -> str:
        return subprocess.check_output(
            [program, "ticket", "--bare", "--stream", stream, "--config", plan / "holdfast.toml"], text=True).strip()

    keys = tomllib.loads(subprocess.check_output([program, "secret", "--pair"], text=True))
    planned = plan_lectures(plan, layout, scenario, program, keys["signing_keys"][0])
    lectures = [replace(lecture, flags=[f"--{name}={value}" for name, value in terms.items() if value])
                for lecture, terms in zip(layout.lectures, planned["terms"], strict=True)]
    streams = [lecture.stream for lecture in lectures]
    if "bulletin" not in planned:
        write_configs(plan, layout, scenario, {streams[0]: {"relays": layout.relays, "voters": plan_voters(scenario)}})
        return replace(layout, lectures=lectures, environment={"HOLDFAST_TICKET": ticket(streams[0])})
    (plan / "bulletin").write_text(planned["bulletin"])
    placements = {lecture["booking"]["stream"]: lecture | {"id": name}
                  for name, lecture in json.loads(planned["bulletin"].partition("\n")[2])["lectures"].items()}
    write_configs(plan, layout, scenario, placements)
    front_door, = placements.keys() - streams
    return replace(layout, lectures=[replace(each, id=placements[each.stream]["id"]) for each in lectures],
                   environment={"HOLDFAST_CONTROL_ADDRESS": f"{layout.hosts[0]}:{FLEET_PORT}",  # where none answers
                                "HOLDFAST_CONTROL_PUBLIC_KEYS": keys["public_keys"][0],
                                "HOLDFAST_TICKET": ticket(front_door),
                                "HOLDFAST_LECTURE_TICKETS": ",".join(map(ticket, streams))})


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
    scenario, relay_hosts = choose_scenario(arguments)
    relays = sorted(relays_of_sites(scenario))
    if len(relay_hosts) != len(relays):
        raise SystemExit(f"--relays: the scenario has {len(relays)} relays, and each needs a host")
    layout = Layout(arguments.encoders, dict(zip(relays, relay_hosts, strict=True)), arguments.viewers,
                    arguments.judge or arguments.encoders[0], scenario["duration_s"], secrets.token_hex(),
                    deal_lectures(scenario, arguments.encoders), {}, plan_faults(scenario, arguments.seed))
    if len(set(layout.hosts)) < len(layout.hosts):
        raise SystemExit("name each host once")
    plan = arguments.plan
    plan.mkdir(mode=0o700, parents=True, exist_ok=True)
    # In `sim` each of a relay's threads has a core.
    sites = [{"cores": site.get("threads", 1)} | site for site in scenario["sites"]]
    (plan / "simulated.json").write_text(json.dumps(scenario | {"sites": sites}, indent=1))
    (plan / "scenario.json").write_text(
        json.dumps(scenario | {"events": list(filter(is_for_swarms, scenario["events"]))}, indent=1))
    write_certificates(plan, relay_hosts)
    layout = write_fleet(plan, layout, scenario, arguments.program)
    (plan / "layout.json").write_text(json.dumps(asdict(layout), indent=1))
    print(f"{sum(each['count'] for each in scenario['cohorts'])} viewers on {len(relays)} relays")


if __name__ == "__main__":
    main()
