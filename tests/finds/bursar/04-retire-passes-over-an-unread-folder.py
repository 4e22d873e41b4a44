#!/usr/bin/env python3
"""A lone recorder cannot open one recording's folder at its start, and says so. It is then replaced.

The folder is another user's, as after a `sudo cp -r` to a larger disk. CONTROL=1 leaves its owner alone.
"""
import os
import shutil
import time

from kit import upkeep as kit


def play(campus):
    campus.open()
    campus.start_recorders((1,))
    lecture, link = campus.record("physics")
    kit.stop(campus.recorders[1])
    if not kit.CONTROL:
        shutil.chown(campus.disk(1) / lecture, "nobody", "nogroup")
        os.chmod(campus.disk(1) / lecture, 0o750)
    # As under its unit, it may read only what is its own.
    campus.recorders[1] = campus.start(
        "recorder-1", "setpriv", "--bounding-set=-all", kit.HOLDFAST, "recorder", "--config", campus.hosts, "--id", 1,
        "--dir", campus.disk(1), "--address", "127.0.0.1:7451", "--listen", "127.0.0.1:8441")
    campus.start_recorders((2,))
    campus.until_up("recorder-1")
    code, text = campus.run("host", "retire", "recorder-1")
    time.sleep(3)
    shown = [" ".join(line.split()) for line in campus.run("status")[1].splitlines() if "recorder-1" in line]
    played = campus.whole(2, link, lecture)
    return bool(played) or code != 0, (
        f"expected exit 1, or the recording at recorder 2; came {code} and {' '.join(text.split())!r}, "
        f"`status` has {shown}, and recorder 2 plays {played} s")


kit.main(kit.Campus, play)
