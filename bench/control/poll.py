#!/usr/bin/env python3
"""A class on real processes answers two polls, and is judged by the students' own record.

  poll.py here FOLDER [--students 5000] [--relays 5]        all on this machine

  poll.py plan FOLDER --control c --relays r1,r2,r3 [--students 20000]
  poll.py play FOLDER --host r1 --start-at T --records OWN  on each host, with a copy of FOLDER, 30 s or more before T
  poll.py judge FOLDER --records ALL                        which holds a copy of each host's records

Each relay's host runs the students whose home it is, and needs a core for every 200
of them. Ports 7400 to 7599 must be open between the hosts, and their clocks must agree.
The picture is small. The students have personal tickets, and the mix of lossy and far links of
scenarios/lecture-small.json. Each answers at a random moment within 8 s of being shown a poll. Nothing fails in the
first poll. In the second, a relay is down from 3 to 20 s, and control from 5 to 8 s. Each phase is also played with
no poll, to tell whose the freezes are.

It exits 1 unless every student answers within 10 s, each answer is confirmed and counted exactly once, 99% of the first
poll's are confirmed within 2 s, nobody freezes, and no swarm runs late.
"""

import argparse
import os
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from poll_host import Host
from poll_judge import Judge
from poll_plan import SOURCE, Plan

PROGRAM = Path(os.environ.get("HOLDFAST", SOURCE / "build/holdfast")).resolve()
SETS_UP_S = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    here, plan, play, judge = (verbs.add_parser(name) for name in ("here", "plan", "play", "judge"))
    for each in (here, plan, play, judge):
        each.add_argument("folder", type=lambda text: Path(text).resolve())
    for each, students in ((here, 5000), (plan, 20_000)):
        for flag, default in (("--students", students), ("--threads", 3), ("--fps", 15), ("--seed", 1)):
            each.add_argument(flag, type=int, default=default)
        each.add_argument("--database", default="", help="a PostgreSQL URL; by default SQLite")
    here.add_argument("--relays", type=int, default=5, choices=range(3, 101), metavar="COUNT")
    plan.add_argument("--control", required=True)
    plan.add_argument("--relays", required=True, type=lambda text: text.split(","))
    play.add_argument("--host", required=True)
    play.add_argument("--start-at", required=True, type=float, help="in seconds since 1970")
    for each in (play, judge):
        each.add_argument("--records", required=True, type=lambda text: Path(text).resolve())
    return parser.parse_args()


def write_plan(options: argparse.Namespace, control: str, relays: list[str]) -> None:
    plan = Plan(control, relays, options.students, options.threads, options.fps, options.seed)
    plan.write(options.folder, PROGRAM, options.database)


def play_here(options: argparse.Namespace) -> Path:
    """Gives the folder of the records."""
    network = f"127.78.{secrets.randbelow(256)}"
    names = [f"{network}.{number + 1}" for number in range(options.relays + 1)]
    write_plan(options, names[-1], names[:-1])
    records, start_at = Path(options.folder / "records"), time.time() + SETS_UP_S
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(Host.play, [Host(options.folder, name, PROGRAM, records / name, start_at) for name in names]))
    return records


def main() -> int:
    options = parse_arguments()
    if options.verb == "plan":
        write_plan(options, options.control, options.relays)
    elif options.verb == "play":
        Host(options.folder, options.host, PROGRAM, options.records, options.start_at).play()
    else:
        records = play_here(options) if options.verb == "here" else options.records
        return Judge(Plan.load(options.folder), records).judge()
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
