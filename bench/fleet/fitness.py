#!/usr/bin/env python3
"""Says whether this host keeps its CPU under a load like a swarm's. Run it on all hosts at once, before the plan."""

import json
import os
import time
from multiprocessing import Pool

from probe import read_counters

DURATION_S = 8
TURN_S = 0.001


def take_turns(core: int) -> float:
    """Works for one turn and sleeps for the next. Gives the most that it was late."""
    os.sched_setaffinity(0, {core})
    end, worst = time.monotonic() + DURATION_S, 0.0
    while (began := time.monotonic()) < end:
        while time.monotonic() < began + TURN_S:
            pass
        time.sleep(TURN_S)
        worst = max(worst, time.monotonic() - began - 2 * TURN_S)
    return worst


def main() -> None:
    cores = os.sched_getaffinity(0)
    before = read_counters()
    with Pool(len(cores)) as pool:
        late_s = max(pool.map(take_turns, cores))
    more = {name: count - before[name] for name, count in read_counters().items()}
    print(json.dumps({"stolen_pct": round(100 * more["stolen"] / more["ticks"], 1), "late_ms": round(late_s * 1000)}))


if __name__ == "__main__":
    main()
