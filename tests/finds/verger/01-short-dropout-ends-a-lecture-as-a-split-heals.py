#!/usr/bin/env python3
"""Control is down, and a lecture runs over. A relay and the leader are split off, and the standby carries on.

The presenter has a dropout of 4 s as the split heals. CONTROL=1 leaves the dropout out, and `apart` has it later.
"""
import contextlib
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../porter"))
from campuses import CONTROL, doors, kit, main, on_air, say  # noqa: E402


def body(folder):
    campus, lecture, _ = on_air(folder, 600)
    student = campus.seat("relay-1", lecture["ticket"], "physics")
    campus.api("/lectures", lecture["fields"] | {"until": kit.iso(time.time() + 6)})
    time.sleep(2)
    encoders = campus.api(f"/lectures/{lecture['id']}")["encoders"]
    side = ["relay-3", next(f"agent-{each['agent']}" for each in encoders if each["state"] == "leads")]
    campus.hosts["control-1"].kill()
    time.sleep(6)
    with contextlib.ExitStack() as split:
        for host in side:
            split.enter_context(campus.cut(host, [each for each in campus.names if each not in side]))
        time.sleep(14)
        say("in the split:", doors(campus, lecture), campus.shown(lecture["ticket"], "physics", "relay-1"))
        if "apart" in sys.argv[2:]:
            split.close()
            time.sleep(6)
        began = time.time()
        with contextlib.nullcontext() if CONTROL else campus.cut("first"):
            time.sleep(2)
            split.close()
            time.sleep(2)
    time.sleep(8)
    say("a student was told:", [(round(at - began, 1), state) for at, state in student.sources], student.refusal)
    shown = [campus.shown(lecture["ticket"], "physics", each) for each in campus.roles["relay"]]
    return set(shown) == {"red"}, (f"expected the presenter, who is still sending, at all three relays; came {shown}, "
                                   f"and doors {doors(campus, lecture)}")


main(body)
