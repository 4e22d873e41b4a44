#!/usr/bin/env python3
"""Control is down, and a lecture runs over. The presenter's link drops once. Later one relay loses the source.

The arguments are the program, the seconds of the dropout, and how relay 3 loses the source.
"""
import contextlib
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../porter"))
from campuses import CONTROL, doors, kit, main, on_air, say  # noqa: E402, F401


def overrun(folder, dropout, how):
    campus, lecture, _ = on_air(folder, 600)
    students = [campus.seat(each, lecture["ticket"], "physics") for each in campus.roles["relay"]]
    campus.api("/lectures", lecture["fields"] | {"until": kit.iso(time.time() + 6)})
    time.sleep(2)
    encoders = campus.api(f"/lectures/{lecture['id']}")["encoders"]
    agent = next(f"agent-{each['agent']}" for each in encoders if (each["state"] == "leads") == (how != "standby"))
    say([(each["agent"], each["state"]) for each in encoders])
    campus.hosts["control-1"].kill()
    time.sleep(8)
    if dropout:
        with campus.cut("first"):
            time.sleep(dropout)
    time.sleep(8)
    say("after the dropout:", campus.shown(lecture["ticket"], "physics", "relay-1"), doors(campus, lecture))
    side = ["relay-3", agent] if how in ("leader", "standby") else ["relay-3"]
    rest = campus.roles["agent"] if how == "pool" else [each for each in campus.names if each not in side]
    if how == "partial":
        side, rest = [agent], [each for each in campus.names if each != "relay-3"]
    with contextlib.ExitStack() as cuts:
        for host in side:
            cuts.enter_context(campus.cut(host, rest))
        time.sleep(25)
        say("in the split:", [each.refusal for each in students], doors(campus, lecture))
    time.sleep(8)
    shown = [campus.shown(lecture["ticket"], "physics", each) for each in campus.roles["relay"]]
    return set(shown) == {"red"}, (f"expected the presenter, who is still sending, at all three relays; came {shown}, "
                                   f"and doors {doors(campus, lecture)}")


if __name__ == "__main__":
    main(lambda folder: overrun(folder, float(sys.argv[2]), sys.argv[3]))
