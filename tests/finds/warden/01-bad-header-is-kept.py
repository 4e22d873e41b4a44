#!/usr/bin/env python3
"""A failing disk zeroes a sector of an archive, and then the header of its copy. The recorder is restarted.

CONTROL=1 spares the archive.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../herald"))
from copies import Recorded, kit  # noqa: E402


def body(folder):
    tape = Recorded(folder)
    if not kit.CONTROL:
        tape.spoil("1.hfa")
        tape.until_damaged()
    had = tape.pictures()
    for header in tape.folder.glob("copy-*/*.mp4"):
        header.write_bytes(bytes(header.stat().st_size))
    tape.host.restart()
    time.sleep(25)
    kept = tape.pictures()
    return kept > 0, (f"expected a copy that plays what is left; it had {had} pictures, and has {kept}, "
                      f"and the list says {tape.state()}")


kit.main(body)
