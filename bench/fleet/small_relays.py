#!/usr/bin/env python3
"""Prints a scenario as it could run on hosts with slow cards: on many small relays, and with no change of the hour.

Lectures that would end are left out, and those that would begin are there from the start.
"""

import argparse
import json
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--relays-per-site", type=int, required=True)
    parser.add_argument("--mbps", type=int, default=400, help="of each relay, which also seats at most so many")
    arguments = parser.parse_args()
    scenario, each = json.loads(arguments.scenario.read_text()), arguments.relays_per_site
    for index, site in enumerate(scenario["sites"]):
        site |= {"relays": [index * each, (index + 1) * each - 1], "egress_mbps": arguments.mbps,
                 "max_viewers": arguments.mbps, "threads": 1}
    if "lectures" in scenario:
        scenario["lectures"] = [{key: value for key, value in lecture.items() if key != "from_s"}
                                for lecture in scenario["lectures"] if "to_s" not in lecture]
        names = {lecture["name"] for lecture in scenario["lectures"]}
        scenario["cohorts"] = [cohort for cohort in scenario["cohorts"] if cohort["lecture"] in names]
    for cohort in scenario["cohorts"]:
        cohort["relays"] = [0, len(scenario["sites"]) * each - 1]
    print(json.dumps(scenario, indent=1))


if __name__ == "__main__":
    main()
