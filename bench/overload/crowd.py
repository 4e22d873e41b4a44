#!/usr/bin/env python3
"""Writes a scenario in which a class opens the link within 2 s at one relay, in a fleet with room.

Its frames are small, so that one machine can play all the viewers. Play it with a chain of make_chain.sh:
crowd.py > crowd.json; holdfast trial crowd.json --relay-threads 4 --certificate ...
"""

import argparse
import json
from pathlib import Path

BASE = Path(__file__).resolve().parents[2] / "scenarios/cases/slow-relays.json"
RELAYS = 6
WATCHING = 30


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--viewers", type=int, default=3000)
    parser.add_argument("--tcp", action="store_true", help="the crowd's network blocks UDP")
    options = parser.parse_args()
    scenario = json.loads(BASE.read_text())
    site, link = scenario["sites"][0], scenario["links"]["wired"]
    del site["cores"]
    scenario["stream"] |= {"sound": False, "phases": [{"kind": "typing", "frames": 600}]}
    print(json.dumps(scenario | {
        "name": "crowd", "summary": "A class comes to one relay.", "duration_s": 20, "encoders": 1, "events": [],
        "sites": [site | {"relays": [0, RELAYS - 1], "max_viewers": WATCHING + options.viewers // (RELAYS - 2)}],
        "links": {"watching": link, "crowd": link | {"udp_blocked": options.tcp}},
        "cohorts": [{"name": name, "link": name, "count": count, "relays": [0, 0],
                     "joins": [{"from_s": at_s, "to_s": at_s + 2, "count": count}]}
                    for name, count, at_s in (("watching", WATCHING, 2), ("crowd", options.viewers, 7))]}))


if __name__ == "__main__":
    main()
