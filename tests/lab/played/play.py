"""Plays one saved scenario in `sim`, and demands all twelve checks. Usage: play.py HOLDFAST FILE SEEDS [SHARE]

It plays the file's first seed and the SEEDS - 1 after it, with one in SHARE of the viewers and of the seats.
The rules that misses.toml lists for the file are expected to fail, up to their counts. Anything more fails the test,
and so does a listed rule that holds.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
MOST_RELAYS = 200
# Their seats run out only in the rolling restart that `trial` adds. Without it, nobody may be refused.
ROOMY_WITH_NO_RESTARTS = {"tight-move"}


def divide(holder, key, share):
    holder[key] = -(-holder[key] // share)


def shrink_class(scenario, share):
    if "class_size" in scenario:
        divide(scenario, "class_size", share)
    for cohort in scenario["cohorts"]:
        for wave in cohort["joins"] + cohort.get("leaves", []):
            divide(wave, "count", share)
        cohort["count"] = sum(wave["count"] for wave in cohort["joins"])
    for least in scenario["checks"].get("min_admitted", []):
        divide(least, "count", share)


def shrink_fleet(scenario, share):
    spans = [each for each in scenario["sites"] + scenario["cohorts"] + [event["who"] for event in scenario["events"]]
             if "relays" in each]
    for each in spans:
        each["relays"] = [number // share for number in each["relays"]]


def shrink(scenario, share):
    """The faults stay as they are, and the relays stay as full."""
    fewer_relays = -(-(scenario["sites"][-1]["relays"][1] + 1) // MOST_RELAYS)
    shrink_class(scenario, share)
    shrink_fleet(scenario, fewer_relays)
    for site in scenario["sites"]:
        divide(site, "max_viewers", share // fewer_relays)
        site["egress_mbps"] /= share // fewer_relays


def broken_rules(program, scenario, seed):
    with tempfile.TemporaryDirectory(prefix="holdfast-") as folder:
        file, report = Path(folder, "scenario.json"), Path(folder, "report.json")
        file.write_text(json.dumps(scenario))
        run = subprocess.run([program, "sim", file, "--seed", str(seed), "--report", report],
                             stdout=subprocess.PIPE, text=True, check=False)
        if run.returncode not in (0, 1):
            sys.exit(f"sim ended with {run.returncode} on seed {seed}\n{run.stdout}")
        return {rule: count for rule, count in json.loads(report.read_text())["rules"].items() if count}


def main(program, file, seeds, share="1"):
    scenario = json.loads(Path(file).read_text())
    if share != "1":
        shrink(scenario, int(share))
    if Path(file).stem in ROOMY_WITH_NO_RESTARTS:
        scenario["checks"]["refusals"] = "none"
    issues = tomllib.loads((HERE / "misses.toml").read_text())
    expected = {rule: (issue, most) for issue, files in issues.items()
                for rule, most in files.get(Path(file).stem, {}).items()}
    shown, has_failed = set(), False
    for seed in range(scenario["seeds"][0], scenario["seeds"][0] + int(seeds)):
        for rule, count in broken_rules(program, scenario, seed).items():
            shown.add(rule)
            issue, most = expected.get(rule, (None, 0))
            has_failed |= count > most
            verdict = "FAIL" if count > most else f"Known issue {issue} shows"
            print(f"{verdict}: seed {seed} breaks {rule} {count} times")
    unneeded = expected.keys() - shown
    for rule in unneeded:
        print(f"FAIL: no seed breaks {rule}, so take it out of [{expected[rule][0]}] in misses.toml")
    return int(has_failed or bool(unneeded))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
