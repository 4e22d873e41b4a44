#!/usr/bin/env python3
"""A failing disk loses 4 KiB of an archive, whose copy still plays whole. Then it loses `recording.json`.

CONTROL=1 keeps that file.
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
        (tape.folder / "recording.json").unlink()
    tape.host.start()
    time.sleep(15)
    kept = tape.pictures()
    return kept == had, f"expected the copy's {had} pictures; it has {kept}, and the list says {tape.state()}"


kit.main(body)
