#!/usr/bin/env python3
"""Makes one core slower for everything else, by taking most of every 4 ms at real-time priority. It needs root.

Usage: slow_core.py CORE SLOWNESS
"""

import os
import sys
import time

PERIOD_S = 0.004


def main() -> None:
    core, slowness = int(sys.argv[1]), float(sys.argv[2])
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    print("started", flush=True)
    while True:
        left_at = time.monotonic()
        time.sleep(PERIOD_S / slowness)
        # A sleep runs over, so the turn that follows is measured against it.
        end = left_at + slowness * (time.monotonic() - left_at)
        while time.monotonic() < end:
            pass


if __name__ == "__main__":
    main()
