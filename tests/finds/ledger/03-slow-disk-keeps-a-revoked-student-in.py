#!/usr/bin/env python3
"""A relay whose disk is slow neither obeys a bulletin nor reports until it has stored it."""
import time

from kit import CONTROL, Campus, main, until


def body(folder):
    campus = Campus(folder, has_slow_disks=True)
    campus.until_live(campus.book("physics", input="test", max_mbps=0.5))
    ticket = campus.link("physics", "eve")
    eve = campus.seat("relay-1", ticket, "physics")
    until("a picture", lambda: eve.frames)
    campus.hosts["relay-1"].sync_takes(0 if CONTROL else 10)
    code, text = campus.command("revoke", "--student", "eve")
    returned = time.time()
    print(text)
    state, door = campus.states()["relay-1"], campus.ask("relay-1", f"/join?ticket={ticket}")["status"]
    time.sleep(20)
    late = max(eve.frames[-1][0] - returned, 0)
    return code != 0 or (door == 403 and late < 1), (
        f"expected 403 and no picture once `revoke` exits 0; it exited {code}, /join gave {door}, she watched "
        f"{late:.0f} s more, and her relay was called {state}")


main(body)
