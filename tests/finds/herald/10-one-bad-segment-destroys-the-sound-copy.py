#!/usr/bin/env python3
"""A failing disk loses 4 KiB of an archive, and later as much of the last segment of its copy.

CONTROL=1 leaves that segment sound.
"""
import time

from copies import Recorded, kit


def body(folder):
    tape = Recorded(folder)
    tape.spoil("1.hfa")
    tape.until_damaged()
    had = tape.pictures()
    tape.host.stop()
    if not kit.CONTROL:
        tape.spoil(max(tape.folder.glob("copy-*/?.m4s")))
    tape.host.start()
    time.sleep(15)
    kept = tape.pictures()
    return kept > had - 150, f"expected the copy's {had} pictures, less one segment at most; it has {kept}"


kit.main(body)
