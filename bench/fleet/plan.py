#!/usr/bin/env python3
"""Writes the folder that every host of a load test needs: the fleet's config, the scenario and the faults.

It holds fresh secrets, so keep it out of version control. docs/load-test.md has the steps.
"""

import argparse
import ipaddress
import json
import secrets
import subprocess
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from layout import (ADMIN_PORTS, ENCODER_ADMIN_PORT, ENCODER_HOSTS, ENCODER_PORT, FLEET_PORTS, MOST_RELAYS,
                    PROGRAM, ROOT, VIEWER_PORTS, Layout)

DURATION_S, BRIEF_S = 100, 30
SEATS_PER_VIEWER = 1.6
VOTERS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="the folder to write")
    parser.add_argument("--encoders", required=True, metavar="HOST,HOST")
    parser.add_argument("--region", required=True, action="append", metavar="RTT_MS:HOST,HOST...",
                        help="a region's real round trip to the encoders, and its hosts")
    parser.add_argument("--relays-per-host", type=int, default=10)
    parser.add_argument("--viewers-per-relay", type=int, default=100)
    parser.add_argument("--stream-scale", type=float, default=1, help="multiplies the size of every frame")
    parser.add_argument("--calm", action="store_true", help="no faults of servers")
    parser.add_argument("--brief", action="store_true", help=f"{BRIEF_S} s and three faults, to try the hosts out")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return parser.parse_args()


def plan_faults(layout: Layout) -> list[dict[str, Any]]:
    """The last host is lost whole. The other relays that are named lie evenly over the fleet."""
    one, two, three = (len(layout.relays) * eighths // 8 for eighths in (1, 3, 5))
    if layout.duration_s == BRIEF_S:
        return [{"at_s": 14, "kind": "partition", "who": [three], "for_s": 1},
                {"at_s": 18, "kind": "pause", "who": "hub", "for_s": 1},
                {"at_s": 22, "kind": "kill", "who": "encoder", "for_s": 3}]
    return [
        {"at_s": 42, "kind": "kill", "who": [one], "for_s": 5},
        {"at_s": 45, "kind": "pause", "who": [two], "for_s": 3},
        {"at_s": 48, "kind": "partition", "who": [three], "for_s": 3},
        {"at_s": 54, "kind": "kill", "who": "hub", "for_s": 5},
        {"at_s": 61, "kind": "pause", "who": "hub", "for_s": 3},
        {"at_s": 68, "kind": "partition", "who": "hub", "for_s": 3},
        {"at_s": 76, "kind": "kill", "who": list(layout.relays_on(len(layout.hosts) - 1)), "for_s": None},
        {"at_s": 84, "kind": "kill", "who": "encoder", "for_s": 5},
    ]


def plan_cohorts(model: list[dict[str, Any]], layout: Layout, viewers_per_relay: int) -> list[dict[str, Any]]:
    """A fifth join within 10 s. The last host is home to few, since they must cross the network once it is lost."""
    pace = layout.duration_s / DURATION_S

    def cohort(name: str, link: str, count: int, relays: range) -> dict[str, Any]:
        return {"name": name, "link": link, "count": count, "relays": [relays[0], relays[-1]],
                "joins": [{"from_s": 3, "to_s": 30 * pace, "count": count - count // 5},
                          {"from_s": 40 * pace, "to_s": 50 * pace, "count": count // 5}]}

    last = layout.relays_on(len(layout.hosts) - 1)
    few = max(len(last) * viewers_per_relay // 10, 1)
    share = (len(layout.relays) * viewers_per_relay - few) / sum(each["count"] for each in model)
    cohorts = [cohort(each["name"], each["link"], max(round(each["count"] * share), 1), range(last[0]))
               | {"witness": each.get("witness", False)} for each in model]
    return [*cohorts, cohort("last_host", "campus", few, last)]


def plan_scenario(arguments: argparse.Namespace, layout: Layout, regions: list[tuple[float, list[str]]]) -> Any:
    scenario = json.loads((ROOT / "scenarios/never-quiet.json").read_text())
    stream = scenario["stream"]
    stream["key_bytes"] = round(stream["key_bytes"] * arguments.stream_scale)
    for kind in stream["kinds"].values():
        kind["change_bytes"] = round(kind["change_bytes"] * arguments.stream_scale)
    sites: list[dict[str, Any]] = []
    for round_trip_ms, hosts in regions:
        first = sites[-1]["relays"][1] + 1 if sites else 0
        sites.append({"name": f"region-{len(sites)}", "core_rtt_ms": round_trip_ms, "core_loss_pct": 0,
                      "relays": [first, first + len(hosts) * layout.relays_per_host - 1], "egress_mbps": 4000,
                      "max_viewers": round(arguments.viewers_per_relay * SEATS_PER_VIEWER) + 10})
    cohorts = plan_cohorts(scenario["cohorts"], layout, arguments.viewers_per_relay)
    share = sum(each["count"] for each in cohorts) / sum(each["count"] for each in scenario["cohorts"])
    events = [event for event in scenario["events"] if "cohort" in event["who"] and not arguments.brief]
    for event in events:
        event["who"]["pick"] = max(round(event["who"]["pick"] * share), 1)
        event["repeat"]["until_s"] = DURATION_S - 8
    return scenario | {"name": "many-hosts", "summary": "The viewers of never-quiet, on a real fleet.",
                       "duration_s": layout.duration_s, "sites": sites, "cohorts": cohorts, "events": events}


def plan_voters(layout: Layout, sites: list[dict[str, Any]]) -> list[int]:
    """From the regions in turn, and each on a host of its own, since voters become hubs."""
    firsts = [range(site["relays"][0], site["relays"][1] + 1, layout.relays_per_host) for site in sites]
    return [relay for turn in range(VOTERS) for region in firsts for relay in region[turn:turn + 1]][:VOTERS]


def write_config(file: Path, layout: Layout, sites: list[dict[str, Any]]) -> None:
    encoders = [f"{host}:{ENCODER_PORT}" for host in layout.hosts[:ENCODER_HOSTS]]
    sections: dict[str, dict[str, Any]] = {
        "fleet": {"encoder": encoders, "secret": secrets.token_hex(), "admin_token": layout.admin_token,
                  "voters": plan_voters(layout, sites)},
        "access": {"signing_keys": [secrets.token_hex()]},
        "encoder": {"listen": f"0.0.0.0:{ENCODER_PORT}", "admin_listen": f"0.0.0.0:{ENCODER_ADMIN_PORT}"},
    }
    for site in sites:
        for relay in range(site["relays"][0], site["relays"][1] + 1):
            sections[f"relays.{relay}"] = {
                "site": site["name"], "max_viewers": site["max_viewers"], "egress_mbps": site["egress_mbps"],
                "listen": f"0.0.0.0:{VIEWER_PORTS + relay}",
                "advertise": f"{layout.host_of(relay)}:{VIEWER_PORTS + relay}",
                "fleet_listen": f"0.0.0.0:{FLEET_PORTS + relay}", "admin_listen": f"0.0.0.0:{ADMIN_PORTS + relay}"}
    # These JSON values are good TOML too.
    file.write_text("".join(f"[{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
                            for name, keys in sections.items()))


def write_certificate(plan: Path, hosts: list[str]) -> None:
    """One for all the relays, which the swarms trust. With none, no viewer would show its ticket over WebSocket."""
    def kind_of(host: str) -> str:
        try:
            ipaddress.ip_address(host)
        except ValueError:
            return "DNS"
        return "IP"

    names = ",".join(f"{kind_of(host)}:{host}" for host in hosts)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-subj", "/CN=load test", "-addext", f"subjectAltName={names}",
                    "-keyout", plan / "key.pem", "-out", plan / "chain.pem"], check=True, capture_output=True)


def main() -> None:
    arguments = parse_arguments()
    regions = [(float(rtt), hosts.split(",")) for rtt, _, hosts in (text.partition(":") for text in arguments.region)]
    encoders = arguments.encoders.split(",")
    layout = Layout([*encoders, *(host for _, hosts in regions for host in hosts)], arguments.relays_per_host,
                    BRIEF_S if arguments.brief else DURATION_S, secrets.token_hex(), "", [])
    if len(encoders) != ENCODER_HOSTS or layout.relay_hosts < 2 or not 0 < len(layout.relays) <= MOST_RELAYS:
        raise SystemExit(f"name two encoders, and two or more other hosts for at most {MOST_RELAYS} relays")
    plan = arguments.plan
    plan.mkdir(mode=0o700, parents=True, exist_ok=True)
    scenario = plan_scenario(arguments, layout, regions)
    (plan / "scenario.json").write_text(json.dumps(scenario, indent=1))
    write_config(plan / "holdfast.toml", layout, scenario["sites"])
    write_certificate(plan, layout.hosts[ENCODER_HOSTS:])
    ticket = subprocess.check_output([arguments.program, "ticket", "--bare", "--config", plan / "holdfast.toml"])
    layout = replace(layout, ticket=ticket.decode().strip(), faults=[] if arguments.calm else plan_faults(layout))
    (plan / "layout.json").write_text(json.dumps(asdict(layout), indent=1))
    print(f"{sum(each['count'] for each in scenario['cohorts'])} viewers on {len(layout.relays)} relays")


if __name__ == "__main__":
    main()
