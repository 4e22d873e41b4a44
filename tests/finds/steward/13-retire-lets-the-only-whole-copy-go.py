#!/usr/bin/env python3
"""A failing disk loses 4 KiB of an archive, whose copy still plays whole. That recorder is then replaced.

CONTROL=1 leaves the disk sound.
"""
import subprocess
import time

from rig import NEW, Campus, kit, plays, record


def body(folder):
    campus = Campus(folder, NEW, recorder=2, later=["recorder-2"])
    lecture = record(campus, "law", 20)

    def pictures(name):
        kit.until("the copy", lambda: plays(campus, name, lecture["ticket"]))
        return len(campus.play_copy(name, campus.recordings(name, lecture["ticket"])[0]))

    time.sleep(3)
    if not kit.CONTROL:
        path = campus.hosts["recorder-1"].disk / "recorder-1" / lecture["id"] / "1.hfa"
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 3)
            file.write(bytes(4096))
        kit.until("the damage to show", lambda: "damaged" in campus.output("recording", "list"))
    campus.hosts["recorder-2"].start()
    code, text = campus.command("host", "retire", "recorder-1")
    time.sleep(8)
    had, kept = pictures("recorder-1"), pictures("recorder-2")
    state = campus.output("recording", "list").split()[1]
    export = subprocess.call([NEW, "export", campus.hosts["recorder-2"].disk / "recorder-2" / lecture["id"], "-o",
                              folder / "law.mp4"])
    return kept == had or (code, state, export) == (1, "damaged", 3), (
        f"expected all {had} pictures at the new recorder, or warnings; it has {kept}, `host retire` said "
        f"'{text.splitlines()[-1]}', the list says {state}, and `export` exited {export}")


kit.main(body)
