#!/usr/bin/env python3
"""Simulates a relay whose link is full of viewers, with the stream at its cap for a minute.

Each audience also runs on ten times the link, which shows what it draws and what the full link costs it.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
AUDIENCES = ("mixed", "campus_weak", "home_weak", "far")
ASKING = 100
# About 60 seats, whatever the cap.
LINK_TO_CAP = 76
# A change of this size in each capture is a little more than 1 Mbit/s of stream.
BYTES_PER_MBPS = 3010

Json = dict[str, Any]


def scenario(audience: str, cap: float, roomy_seats: int | None) -> Json:
    """The lecture's links on one relay. Only a roomy relay is at the cap while people join."""
    lecture: Json = json.loads((ROOT / "scenarios/lecture.json").read_text())
    total = sum(cohort["count"] for cohort in lecture["cohorts"])
    shares = {cohort["link"]: cohort["count"] / total for cohort in lecture["cohorts"]}
    counts = {link: round(share * ASKING) for link, share in shares.items()}
    stream = lecture["stream"] | {"max_mbps": cap}
    stream["kinds"]["heavy"] = {"change_bytes": round(cap * BYTES_PER_MBPS), "carry": 0.25}
    heavy = {"kind": "heavy", "frames": 900}
    joining = {"kind": "heavy" if roomy_seats else "steady", "frames": 450}
    stream["phases"] = [joining, heavy, {"kind": "flip", "frames": 1}, heavy]
    site = lecture["sites"][0] | {"relays": [0, 0], "max_viewers": roomy_seats or ASKING}
    site["egress_mbps"] = cap * LINK_TO_CAP * (10 if roomy_seats else 1)
    cohorts = [
        {"name": link, "link": link, "count": count, "relays": [0, 0]}
        | {"joins": [{"from_s": 3, "to_s": 13, "count": count}]}
        for link, count in (counts if audience == "mixed" else {audience: ASKING}).items()
    ]
    changes = {"stream": stream, "sites": [site], "cohorts": cohorts, "events": [], "duration_s": 75}
    return lecture | changes | {"checks": {"refusals": "required"}}


def simulate(program: Path, world: Json) -> Json:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "scenario.json"), Path(folder, "report.json")
        file.write_text(json.dumps(world))
        subprocess.run([program, "sim", file, "--report", report], stdout=subprocess.DEVNULL, check=False)
        figures: Json = json.loads(report.read_text())
        return figures


def row(program: Path, audience: str, cap: float) -> str:
    full = simulate(program, scenario(audience, cap, None))
    seats = full["viewers"]["admitted"]
    roomy = simulate(program, scenario(audience, cap, seats))
    drawn = roomy["relay_sent_bytes"] * 8e-6 / roomy["viewer_seconds"] / cap
    failed = [check for check, count in full["violations"].items() if count]
    fps = f"{full['all']['fps_min']:.1f} ({roomy['all']['fps_min']:.1f})"
    delay = f"{full['all']['delay_ms']['p50']:.0f} ({roomy['all']['delay_ms']['p50']:.0f})"
    cells = [f"{cap:g}", audience, f"{drawn:.2f}", f"{LINK_TO_CAP / seats:.2f}", fps, delay]
    return "| " + " | ".join([*cells, ", ".join(failed) or "all hold"]) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--caps", type=float, nargs="+", default=[8, 3.2])
    arguments = parser.parse_args()
    print("| cap | links | drawn | reserved | least frames a second | median delay, ms | checks |")
    print("|---" * 7 + "|")
    cases = [(audience, cap) for cap in arguments.caps for audience in AUDIENCES]
    with ThreadPoolExecutor(4) as pool:
        for line in pool.map(lambda case: row(arguments.program, *case), cases):
            print(line)


if __name__ == "__main__":
    main()
