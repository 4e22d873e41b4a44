#!/usr/bin/env python3
"""`revoke` with two control hosts under several cuts.

Two more arguments name a program of 0.6.0, and the one control host that is not upgraded from it.
"""
import contextlib
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    new, wrong = Path(sys.argv[1]).resolve(), []
    sys.argv[1] = sys.argv[2] if sys.argv[2:] else new
    site = kit.Campus(folder, control=2, recorder=1)
    site.program = new
    for name in site.names if sys.argv[2:] else ():
        if name not in ("database-1", sys.argv[3]):
            site.hosts[name].restart()
    time.sleep(5)
    lecture = site.book("physics")
    site.present(lecture["keys"]["presenter_urls"][0])
    site.until_live(lecture)
    hosts = [name for name in site.names if kit.role_of(name) not in ("control", "database")]
    others = [name for name in site.names if name != "relay-3"]
    cases = {"plain": [], "first deaf": [("control-1", hosts)], "second deaf": [("control-2", hosts)],
             "each half": [("control-1", hosts[:3]), ("control-2", hosts[3:])],
             "relay parted": [("relay-3", others)],
             "relay parted, second silent": [("relay-3", others), ("control-2", None)],
             "relay parted, first silent": [("relay-3", others), ("control-1", None)],
             "second has the relay and no database": [("relay-3", [each for each in others if each != "control-2"]),
                                                      ("control-2", ["database-1", "control-1"])]}
    tickets = {name: site.link("physics", f"s{number}") for number, name in enumerate(cases)}
    for number, (name, cuts) in enumerate(cases.items()):
        with contextlib.ExitStack() as stack:
            for cut in cuts:
                stack.enter_context(site.cut(*cut))
            time.sleep(7 * bool(cuts))
            began = time.time()
            code, text = site.command("revoke", "--student", f"s{number}")
            took = time.time() - began
            doors = [site.ask(each, f"/join?ticket={tickets[name]}")["status"] for each in site.roles["relay"]]
            print(f"{name}: exit {code} after {took:.1f} s, doors {doors}: {text!r:.330}")
            wrong += [name] * (code == 0 and 200 in doors)
        time.sleep(5)
    return not wrong, f"expected no open door after exit 0; came {wrong}"


kit.main(body)
