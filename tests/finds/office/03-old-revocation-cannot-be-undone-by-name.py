#!/usr/bin/env python3
"""0.6.0 revokes a student whose id has a byte order mark. After the upgrade that is undone, by the same id.

OLD_HOLDFAST names 0.6.0's program. CONTROL=1 restarts the campus with no upgrade.
"""
import time

from kit import CONTROL, HOLDFAST, OLD, Campus, main, stop, until

STUDENT = "\ufeffs1024"


def body(folder):
    campus = Campus(folder)
    campus.program = OLD
    control = campus.usual()
    campus.book("physics", 0, 3600)
    link = campus.must("ticket", "--bare", "--stream", "physics", "--valid", "7d", "--for", STUDENT)
    until("the door", lambda: campus.door(link) == "open")
    campus.must("revoke", "--student", STUDENT)
    campus.program = OLD if CONTROL else HOLDFAST
    for server in (control, *campus.relays.values(), *campus.agents.values()):
        stop(server)
    campus.usual()
    code, text = campus.holdfast("revoke", "--undo", "--student", STUDENT)
    time.sleep(3)
    door = campus.door(link)
    return door == "open", f"expected the link to work again; came exit {code}, {text!a}, and the door says {door}"


main(body)
