#!/usr/bin/python3
"""The live encoder in a trial with one full dense relay, on a fresh lecture with a camera. Two Chromiums and two
Firefoxes watch among the viewers, who are those of scenarios/dense-gigabit.json: a third join at first, and the
rest within 10 s. The relay has 1 Gbit/s. Build the whole project, and run tools/install_npm.sh, first.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def scenario(viewers: int, seed: int, mbps: int, least_mbps: float, threads: int) -> str:
    world = json.loads((ROOT / "scenarios/dense-gigabit.json").read_text())
    cohorts = [cohort for cohort in world["cohorts"] if not cohort["name"].startswith("late")]
    share = viewers / sum(cohort["count"] for cohort in cohorts)
    for cohort in cohorts:
        cohort["count"] = max(1, round(cohort["count"] * share))
    cohorts[0]["count"] += viewers - sum(cohort["count"] for cohort in cohorts)
    for cohort in cohorts:
        cohort["joins"][0]["count"] = cohort["count"]
    world["sites"][0].update(egress_mbps=mbps, threads=threads)
    checks = {"refusals": "none", "min_admitted": [{"at_s": 54, "count": viewers}]}
    return json.dumps(world | {"cohorts": cohorts, "class_size": viewers, "least_mbps": least_mbps, "seeds": [seed],
                               "checks": checks})


def limits_met(records: Path) -> list[str]:
    """The relay's own reasons for refusing or leaving frames out."""
    lines = [line for log in records.glob("relay*.log") for line in log.read_text().splitlines()]
    return [line for line in lines if '"limit"' in line or '"slow link"' in line]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--viewers", type=int, default=750)
    parser.add_argument("--mbps", type=int, default=1000, help="of the relay's link")
    parser.add_argument("--threads", type=int, default=2, help="what a relay takes by default for 1 Gbit/s")
    parser.add_argument("--least-mbps", type=float, default=0.85, help="1,000 viewers need 0.6")
    parser.add_argument("--folder", type=Path, help="keeps the records and logs, and the seed's lecture for next time")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = options.folder or Path(name)
        folder.mkdir(exist_ok=True)
        records = Path(tempfile.mkdtemp(prefix="records-", dir=folder))
        clip = folder / f"lecture-{options.seed}"
        (folder / "class.json").write_text(
            scenario(options.viewers, options.seed, options.mbps, options.least_mbps, options.threads))
        if not clip.with_suffix(".ts").exists():
            subprocess.run([ROOT / "bench/av1/make_lecture.py", clip, "--camera", "--seconds", "62",
                            "--seed", str(options.seed)], check=True)
        run = subprocess.run(["node", ROOT / "bench/browser/crowd.mjs", folder / "class.json", clip.with_suffix(".ts"),
                              "--report", folder / "report.json"], env=os.environ | {"RECORDS": str(records)})
        print(*limits_met(records), sep="\n")
        report = json.loads((folder / "report.json").read_text())
    figures = {name: report["all"][name] for name in ("freezes", "fps_min", "raw_gap_ms", "delay_ms", "join_ms")}
    failed = {check: count for check, count in report["violations"].items() if count}
    print(json.dumps({**report["viewers"], "failed": failed, **figures}))
    sys.exit(run.returncode or bool(failed))


if __name__ == "__main__":
    main()
