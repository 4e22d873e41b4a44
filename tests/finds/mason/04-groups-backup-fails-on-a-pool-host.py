#!/usr/bin/env python3
"""A member of the servers' group cannot back up a pool host's state, though `chmod -R g+r` was run once."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    campus = kit.Campus(folder, recorder=1)
    kit.shell(f"chmod -R g+r {folder}/disks || true")
    if not kit.CONTROL:
        campus.until_live(campus.book("physics", input="lavfi:testsrc=s=320x180", record="yes", max_mbps=1))
    time.sleep(5)
    copy = subprocess.run([*"setpriv --reuid nobody --regid nogroup --groups root tar -c disks".split()], cwd=folder,
                          capture_output=True)
    denied = [line for line in copy.stderr.decode().splitlines() if "denied" in line]
    return not denied, f"expected the group to read every file; {denied}"


kit.main(body)
