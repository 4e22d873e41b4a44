#!/usr/bin/env python3
"""All hosts are killed 1.5 s after a recorded lecture's end, and start again. CONTROL=1 waits 8 s for that."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402
from one_lecture import Lecture  # noqa: E402


def body(folder):
    run, pool = Lecture(folder, False, recorder=2), ThreadPoolExecutor(16)
    time.sleep(10)
    run.ended = time.time()
    run.site.api(f"/lectures/{run.id}/end", "")
    time.sleep(8 if sites.CONTROL else 1.5)
    list(pool.map(sites.Host.kill, run.site.hosts.values()))
    time.sleep(2)
    list(pool.map(sites.Host.start, run.site.hosts.values()))
    time.sleep(25)
    lost, count = run.lost()
    assert not lost, "the recording is not whole"
    came = run.state(), subprocess.run(
        [run.site.program, "export", *(run.site.hosts[each].disk / each / run.id
                                       for each in run.site.roles["recorder"]), "-o", folder / "export.mp4"],
        capture_output=True).returncode
    return came == ("ready", 0), f"with all {count} frames kept, expected state and export's exit ('ready', 0); {came=}"


sites.main(body)
