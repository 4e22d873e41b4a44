#!/usr/bin/env python3
"""A relay reaches only a control host that has lost its database. It hears all other relays and encoders.

With `restart` the relay is stopped during the revocation, and with `undo` a revocation is taken back.
"""
import contextlib
import time

from veil import kit, rig, student


def body(folder):
    campus = kit.Campus(folder, control=2)
    campus.until_live(campus.book("physics", input="test", max_mbps=0.5))
    ticket, relay, undo = campus.link("physics", "eve"), campus.hosts["relay-1"], ["--undo"] * rig.option("undo")
    if undo:
        campus.output("revoke", "--student", "eve")
    if rig.option("restart"):
        relay.stop()
    with contextlib.ExitStack() as cuts:
        cuts.enter_context(campus.cut("control-2", ["database-1"]))
        cuts.enter_context(campus.cut("relay-1", ["control-1", "control-2"] if kit.CONTROL else ["control-1"]))
        time.sleep(15)
        code, text = campus.command("revoke", *undo, "--student", "eve")
        print(text)
        if rig.option("restart"):
            relay.start()
        time.sleep(30)
        doors = [campus.ask(each, f"/join?ticket={ticket}")["status"] for each in campus.roles["relay"]]
        visit = student.Student(campus, "relay-1", ticket, "physics").watch(5)
    wanted = 200 if undo else 403
    return set(doors) == {wanted}, (f"expected {wanted} at each relay 30 s after `revoke`, which exited {code}; "
                                    f"got {doors}, and {len(visit.frames)} frames")


kit.main(body)
