#!/usr/bin/env python3
"""starts.py HOLDFAST CASE [two] [SECONDS...]: a pause around a recorder's first look at a lecture."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../sexton"))
from pauses import CONTROL, judge, main  # noqa: E402

NUMBERS = [float(word) for word in sys.argv[2:] if word[0].isdigit()]


def restart_in_pause(run):
    sync, wait = NUMBERS or (3, 0)
    run.off(4)
    run.recorder.kill()
    run.recorder.sync_takes(0 if CONTROL else sync)
    run.recorder.start()
    time.sleep(wait)
    run.on(16)
    run.recorder.sync_takes(0)
    time.sleep(10)


def killed_with_an_old_note(run):
    """The note still has the pause open, and the archive has what followed it."""
    sync, wait = NUMBERS or (1, 4)
    run.off(5)
    run.recorder.sync_takes(0 if CONTROL else sync)
    run.on(wait)
    run.recorder.kill()
    run.recorder.sync_takes(0)
    run.recorder.start()
    time.sleep(15)


if __name__ == "__main__":
    main(lambda folder: judge(folder, globals()[sys.argv[2]]))
