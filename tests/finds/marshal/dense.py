#!/usr/bin/env python3
"""dense.py HOLDFAST FOLDER SEED...

Simulates small dense fleets of one to three lectures, each with one fault that has a spare.
With CONTROL=1 the links are wide enough for no lecture to be dense.
"""
import json
import os
import random
import subprocess
import sys
from pathlib import Path

MODEL = json.loads((Path(__file__).resolve().parents[3] / "scenarios/dense-lecture.json").read_text())


def scenario(seed):
    draw = random.Random(seed)
    relays, names = draw.choice([3, 4, 5]), ["a", "b", "c"][:draw.choice([1, 1, 2, 3])]
    each_relay, mbps_each = draw.choice([60, 100]), draw.choice([1.6, 2, 2.6])
    who, at_s = {"role": draw.choice(["encoder", "standby"]), "lecture": "a"}, draw.uniform(16, 24)
    relay = {"relay_ids": [draw.randrange(relays)]}
    event = draw.choice([
        {"kind": "kill", "who": relay, "for_s": None}, {"kind": "kill", "who": relay, "for_s": 3, "state": "wiped"},
        {"kind": "pause", "who": relay, "for_s": draw.choice([0.4, 1, 3])},
        {"kind": "kill", "who": who, "for_s": 2, "state": "kept"}, {"kind": "pause", "who": who, "for_s": 1},
        {"kind": "partition", "who": relay, "peer": {"role": "other_servers"}, "direction": draw.choice(["in", "out"]),
         "effect": draw.choice(["drop", "hold"]), "for_s": 3},
        {"kind": "outage", "who": {"cohort": "a-campus", "pick": 25}, "direction": "both", "for_s": 3}])
    count = each_relay * (relays - 1) // len(names) // 3
    mbps = (each_relay + 12 * len(names)) * (4.6 if os.environ.get("CONTROL") == "1" else mbps_each)
    return {key: MODEL[key] for key in ("stream", "encoder_link", "links")} | {
        "name": f"dense-{seed}", "seeds": [seed], "duration_s": 40, "encoders": 2,
        "summary": f"{relays} relays, {len(names)} lectures, {mbps_each} Mbit/s a seat, {event}",
        "lectures": [{"name": name, "first_frame": draw.choice([0, 600, 700, 1500])} for name in names],
        "sites": [MODEL["sites"][0] | {"relays": [0, relays - 1], "egress_mbps": round(mbps)}],
        "cohorts": [{"name": f"{name}-{link}", "lecture": name, "link": link, "count": count, "relays": [0, relays - 1],
                     "joins": [{"from_s": 1, "to_s": 11, "count": count}]}
                    for name in names for link in ("wired", "campus", "home")],
        "events": [event | {"at_s": round(at_s, 2)}], "checks": {"refusals": "none"}}


def main(program, folder, *seeds):
    codes = []
    for seed in map(int, seeds):
        file, made = Path(folder) / f"dense-{seed}.json", scenario(seed)
        file.write_text(json.dumps(made))
        done = subprocess.run([program, "sim", file, "--threads", "1"], capture_output=True, text=True)
        file.with_suffix(".txt").write_text(done.stdout + done.stderr)
        print(seed, "gives", done.returncode, made["summary"], flush=True)
        codes.append(done.returncode)
    sys.exit(int(any(codes)))


main(*sys.argv[1:])
