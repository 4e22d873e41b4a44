#!/usr/bin/env python3
"""A lone recorder loses the file of an archive, whose copy still plays. It is then retired.

CONTROL=1 keeps that file.
"""
from copies import Recorded, kit


def body(folder):
    tape = Recorded(folder)
    if not kit.CONTROL:
        (tape.folder / "1.hfa").unlink()
        tape.until_damaged()
    had = tape.offer()["started"]
    tape.campus.hosts["recorder-2"].start()
    tape.campus.output("host", "retire", "recorder-1")
    kept = tape.offer("recorder-2")["started"]
    return abs(kept - had) < 5, f"expected the start {kit.iso(had)}; the new recorder gives students {kit.iso(kept)}"


kit.main(body)
