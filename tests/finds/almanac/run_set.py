#!/usr/bin/env python3
"""run_set.py HOLDFAST [NAME...]: makes the whole set of runs, or the named ones, and prints what each judged.

It exits 0 if every promise held, 1 if one broke, and 2 if a run could not be made. `OUT=FOLDER` keeps the runs'
records and logs. `JOBS` is how many run at once, and `SEED` is added to each run's own.
"""
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE, CORES = Path(__file__).absolute().parent, os.sched_getaffinity(0)
RUNS = {
    "sync": "failover,blackout,disk:database,kill:database,pause:control,cut:control"
            "+kill,pause,cut,retire:relay/agent/ingest/recorder sync rtmp spare",
    "async": "failover,blackout,kill:control,pause:control,stall:control,restore:control"
             "+restart,fill,empty:relay/agent/ingest,kill:recorder async",
    "restores": "empty:recorder,restore:recorder,fillkill:recorder,stall:recorder,kill:recorder"
                "+restore:control,empty:control,fillkill:control,kill:control"
                "+kill:relay/agent,cut:ingest/agent,empty:relay,restore:relay",
    "clocks": "clock:control,reboot:control,reboot:recorder,clock:recorder"
              "+clock:relay,reboot:relay,clock:agent/ingest,reboot:agent/ingest+kill,cut lone",
    "disks": "disk:control,stall:control,fill:control+disk:recorder,stall:recorder,fill:recorder"
             "+disk:relay/agent,stall:relay/agent/ingest,fill:relay/agent/ingest rtmp lone",
    "lone": "kill:recorder,pause:recorder,cut:recorder,restart:recorder,fillkill:recorder"
            "+kill:relay/agent/control,pause:relay/agent,cut:relay/agent/control,restart:relay/ingest lone",
    "power": "power,kill,stall,fillkill:relay/agent/ingest+cut,pause",
    "hall": "kill,pause,cut,restart,fillkill,empty:relay/encoder,restore:relay/encoder,empty:recorder,"
            "reboot,clock hall",
    "hall-lone": "kill,pause,cut,restart,fill,disk,reboot,power+kill:recorder,cut:relay/encoder,stall hall lone",
    "twelve": None}


def ticks():
    """Idle and in all, of the cores in use."""
    rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines()
            if line.split()[0] in {f"cpu{each}" for each in CORES}]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def run(name, out):
    seed, before = str(list(RUNS).index(name) + 11 + int(os.environ.get("SEED", 0))), ticks()
    script, *words = ((HERE / "diary.py", seed, "170", *RUNS[name].split()) if RUNS[name]
                      else (HERE.parent / "tally/hall_checks.py", seed, "150", "1"))
    with (out / f"{name}.txt").open("w") as log:
        code = subprocess.call(["timeout", "420", sys.executable, "-B", script, sys.argv[1], *words], stdout=log,
                               stderr=log, env=os.environ | {"KEEP": str(out / name), "CONTROL": "0"})
    idle, every = (b - a for a, b in zip(before, ticks()))
    *lines, last = (out / f"{name}.txt").read_text().splitlines() or ["it printed nothing"]
    shown = [line[:400] for line in lines if line.startswith("BROKEN")]
    judged = [line for line in lines if line.startswith("judged:")] if RUNS[name] else [
        "judged: L1 L2 L3 L4 L7 L13 L14 L15 L17 L19 L20 L21 L22 L23 L24 L25 L29 L33 L41"] * (code < 2)
    print(f"\n== {name}: {({0: 'HELD', 1: 'BROKE'}).get(code, 'COULD NOT RUN')}, with "
          f"{idle / every * len(CORES):.1f} cores idle", f"{script.name} HOLDFAST {' '.join(words)}",
          *judged, *shown, last, sep="\n", flush=True)
    return min(code, 2) if code >= 0 else 2, {each for line in judged for each in line.split()[1:]}


def main(out):
    began, names = time.time(), sys.argv[2:] or list(RUNS)
    out.mkdir(parents=True, exist_ok=True)
    out.chmod(0o755)
    with ThreadPoolExecutor(int(os.environ.get("JOBS", max(len(CORES) * 3 // 8, 1)))) as pool:
        codes, judged = zip(*pool.map(lambda name: run(name, out), names))
    judged = set().union(*judged)
    print(f"\nIn {time.time() - began:.0f} s, parts of {len(judged)} promises were judged. Not judged:",
          *(name for kind, count in (("L", 160), ("C", 165)) for number in range(count)
            if (name := f"{kind}{number + 1}") not in judged))
    print("; ".join(f"{word}: {[name for name, code in zip(names, codes) if code == number]}"
                    for number, word in enumerate(("held", "broke", "could not run"))))
    return max(codes)


with tempfile.TemporaryDirectory(prefix="holdfast-") as place:
    sys.exit(main(Path(os.environ.get("OUT", place)).absolute()))
