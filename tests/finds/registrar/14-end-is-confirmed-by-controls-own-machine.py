#!/usr/bin/env python3
"""Control's machine has the ingest, as in docs/campus.md. It loses its network, and a second later `lecture end` is
run on it. It is then replaced, from a backup.

CONTROL=1 has the ingest on a machine of its own.
"""
import shutil
import time

from rig import Campus, kit


def play(campus):
    campus.machines = {name: (name, 0) for name in ("control", "agent-1", "agent-2", "relay-1", "relay-2", "relay-3")}
    campus.machines["ingest"] = ("ingest" if kit.CONTROL else "control", 0)
    campus.lay_cable()
    campus.open()
    ingest = campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000", "--state-dir", campus.folder / "ingest",
                          config=campus.hosts if kit.CONTROL else campus.config)
    campus.until_up("ingest-1")
    lecture = campus.book("law", "--input", "test")
    link = campus.ticket("--stream", "law")
    campus.until_state(lecture, "live")
    campus.back_up()

    campus.cut()
    time.sleep(1)
    code, text = campus.run("lecture", "end", lecture)
    doors = [kit.fetch(f"http://127.0.0.1:{4430 + number}/join?ticket={link}")[0] for number in campus.relays]
    print(text)
    kit.stop(ingest)
    shutil.rmtree(campus.folder / "ingest")
    campus.restore()
    campus.heal()
    campus.until_up("agent-1", "relay-1", "relay-2", "relay-3")
    state = campus.state(lecture)
    return code != 0 or state == "ended", (f"expected `lecture end` to fail, or to hold; it exits {code}, /join then "
                                           f"gives {doors}, and after the restore the lecture is {state}")


kit.main(Campus, play)
