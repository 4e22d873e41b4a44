"""Spreads a scenario's servers over hosts, and writes the fleet's config."""

import hashlib
import json
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]
VOTERS = 5


@dataclass(frozen=True)
class Server:
    """Its ports are its own in the whole fleet, so a packet filter needs no addresses."""
    role: str
    number: int
    site: str
    host: str

    @property
    def fleet_port(self) -> int:
        return (12000 if self.role == "relay" else 7400) + self.number

    @property
    def admin_port(self) -> int:
        return self.fleet_port + 1000

    @property
    def viewer_address(self) -> str:
        return f"{self.host}:{10000 + self.number}"


def enlarged(scenario: Json, relays: int, viewers: int) -> Json:
    """Each relay becomes `relays` of them, and the first of those takes its faults and its vote."""
    larger: Json = json.loads(json.dumps(scenario))
    for each in larger["sites"] + larger["cohorts"]:
        each["relays"] = [each["relays"][0] * relays, (each["relays"][1] + 1) * relays - 1]
    for site in larger["sites"]:
        site["max_viewers"] = site["max_viewers"] * viewers // relays
    joins = [join for cohort in larger["cohorts"] for join in cohort["joins"]]
    for each in larger["cohorts"] + joins + larger["checks"].get("min_admitted", []):
        each["count"] *= viewers
    for event in larger["events"]:
        for side in (event["who"], event.get("peer", {})):
            if "relay_ids" in side:
                side["relay_ids"] = [relay * relays for relay in side["relay_ids"]]
    return larger


def place(scenario: Json, encoder_hosts: list[str], relay_hosts: list[str]) -> list[Server]:
    count = scenario["sites"][-1]["relays"][1] + 1
    encoder_hosts = encoder_hosts[:scenario.get("encoders", 1)]
    return [Server("encoder", index, "", host) for index, host in enumerate(encoder_hosts)] + [
        Server("relay", relay, site["name"], relay_hosts[relay * len(relay_hosts) // count])
        for site in scenario["sites"] for relay in range(site["relays"][0], site["relays"][1] + 1)]


def derived(secret: str, use: str) -> str:
    return hashlib.sha256(f"{use} {secret}".encode()).hexdigest()


def config(scenario: Json, servers: list[Server], secret: str) -> str:
    encoders = [each for each in servers if each.role == "encoder"]
    relays = [each for each in servers if each.role == "relay"]
    sites = {site["name"]: site for site in scenario["sites"]}
    sections: dict[str, Json] = {
        "fleet": {"encoder": [f"{each.host}:{each.fleet_port}" for each in encoders],
                  "secret": derived(secret, "fleet"), "admin_token": derived(secret, "admin")},
        "access": {"signing_keys": [derived(secret, "tickets")]}}
    if len(encoders) > 1:
        sections["fleet"]["voters"] = [relays[index * len(relays) // VOTERS].number for index in range(VOTERS)]
    for each in encoders:
        sections[f"encoders.{each.number + 1}"] = {"listen": f"0.0.0.0:{each.fleet_port}",
                                                   "admin_listen": f"0.0.0.0:{each.admin_port}"}
    for each in relays:
        sections[f"relays.{each.number}"] = {
            "site": each.site, "max_viewers": sites[each.site]["max_viewers"],
            "egress_mbps": sites[each.site]["egress_mbps"], "advertise": each.viewer_address,
            "listen": each.viewer_address.replace(each.host, "0.0.0.0"),
            "fleet_listen": f"0.0.0.0:{each.fleet_port}", "admin_listen": f"0.0.0.0:{each.admin_port}"}
    return "".join(f"[{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
                   for name, keys in sections.items())
