#!/usr/bin/env python3
"""Sends a crowd to one relay while others watch a real lecture, and prints what each side meets.

Each newcomer loads the page over TLS, shakes hands by QUIC, and is sent a key. The relay has cores of its own.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

from viewer_cost import ROOT, slides

sys.path.append(str(ROOT / "bench/endpoint"))
from http_cost import cpu_seconds, load_page  # noqa: E402

SEATED_S = 10
CROWD_AT_S = SEATED_S + 3
PAGES_A_SECOND_OF_A_LOADER = 150


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--cores", type=int, default=4, help="of the relay")
    parser.add_argument("--threads", type=int, default=3)
    parser.add_argument("--max-mbps", type=float, default=3.2, help="the stream's cap, which seats are counted for")
    parser.add_argument("--watching", type=int, default=2000)
    parser.add_argument("--joins", type=int, default=1000, help="a second")
    parser.add_argument("--seconds", type=int, default=2, help="in which the crowd comes")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def scenario_of(options: argparse.Namespace) -> dict[str, Any]:
    scenario: dict[str, Any] = json.loads((ROOT / "scenarios/one-relay.json").read_text())
    scenario["stream"].update(slides(), max_mbps=options.max_mbps)
    scenario["sites"][0].update(max_viewers=20_000, egress_mbps=25_000, threads=options.threads)
    planned = sum(cohort["count"] for cohort in scenario["cohorts"])
    waves = [("", options.watching, 1, SEATED_S),
             ("crowd_", options.joins * options.seconds, CROWD_AT_S, CROWD_AT_S + options.seconds)]
    cohorts = []
    for prefix, viewers, start, end in waves:
        for cohort in scenario["cohorts"]:
            count, link = max(1, cohort["count"] * viewers // planned), prefix + cohort["link"]
            scenario["links"][link] = scenario["links"][cohort["link"]]
            cohorts.append(cohort | {"name": prefix + cohort["name"], "link": link, "count": count,
                                     "joins": [{"from_s": start, "to_s": end, "count": count}]})
    return scenario | {"cohorts": cohorts, "events": [], "duration_s": CROWD_AT_S + options.seconds + 8}


def load_pages(root: Path, port: int, start: float, seconds: int, count: int) -> list[float]:
    async def come() -> list[float]:
        wait = start - time.monotonic()
        return list(await asyncio.gather(*(load_page(root, port, wait + seconds * at / count, "127.0.0.1")
                                           for at in range(count))))
    return asyncio.run(come())


def viewer_port(relay: str) -> int:
    """It is the only one that is open for both TCP and UDP."""
    def ports(flag: str) -> set[str]:
        lines = subprocess.check_output(["ss", "-Hlnp", flag], text=True).splitlines()
        return {line.split()[3].rpartition(":")[2] for line in lines if f"pid={relay}," in line}
    return int((ports("--tcp") & ports("--udp")).pop())


def play(options: argparse.Namespace, folder: Path) -> tuple[Any, list[float], float]:
    """Gives the trial's report, the pages' waits, and the relay's CPU seconds from the crowd's start to the end."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.cores:])
    subprocess.run([ROOT / "bench/overload/make_chain.sh", folder], check=True)
    (folder / "scenario.json").write_text(json.dumps(scenario_of(options)))
    with subprocess.Popen([options.program, "trial", folder / "scenario.json", f"--seed={options.seed}",
                           "--viewer-time=modelled", "--report", folder / "report.json",
                           "--certificate", folder / "chain.pem", "--private-key", folder / "leaf.key",
                           "--ca-file", folder / "root.pem"],
                          text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as trial:
        assert trial.stdout is not None
        if "are up" not in (line := trial.stdout.readline()):
            raise SystemExit(line)
        start = time.monotonic() + CROWD_AT_S
        relay = subprocess.check_output(["pgrep", "-P", str(trial.pid), "-f", " relay "], text=True).strip()
        for task in Path("/proc", relay, "task").iterdir():
            os.sched_setaffinity(int(task.name), cores[:options.cores])
        port = viewer_port(relay)
        loaders = -(-options.joins // PAGES_A_SECOND_OF_A_LOADER)
        with multiprocessing.Pool(loaders) as pool:
            pages = pool.map_async(partial(load_pages, folder / "root.pem", port, start, options.seconds),
                                   [options.joins * options.seconds // loaders] * loaders, 1)
            time.sleep(max(0, start - time.monotonic()))
            before = cpu_seconds(Path("/proc", relay))
            time.sleep(options.seconds + 2)
            used = cpu_seconds(Path("/proc", relay)) - before
            waits = sorted(sum(pages.get(), []))
        print(*(line for line in trial.communicate()[0].splitlines() if line.startswith("swarm")), sep="\n")
    return json.loads((folder / "report.json").read_text()), waits, used


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory() as folder:
        report, waits, used = play(options, Path(folder))
    watchers = [link for name, link in report["links"].items() if not name.startswith("crowd_")]
    joins = report["links"]["crowd_campus"]["join_ms"]
    failed = " ".join(f"{rule}={count}" for rule, count in report["rules"].items() if count)
    print(f"watchers: {sum(link['freezes'] for link in watchers)} freezes,",
          f"worst gap {max(link['net_gap_ms']['max'] or 0 for link in watchers):.0f} ms;",
          f"pages: p50 {waits[len(waits) // 2]:.2f} s, last {waits[-1]:.2f} s;",
          f"first picture on campus: p50 {joins['p50']:.0f} ms, p99 {joins['p99']:.0f} ms;",
          f"{report['viewers']['admitted']} admitted, {report['viewers']['refused']} refused,",
          f"{report['handshakes']} connections; relay {used:.1f} CPU s in {options.seconds + 2} s;",
          f"fails: {failed or 'none'}")


if __name__ == "__main__":
    main()
