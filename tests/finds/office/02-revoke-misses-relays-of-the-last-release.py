#!/usr/bin/env python3
"""Control is upgraded and the relays are not yet. A student is revoked whose link 0.6.0 made from a roster with a
byte order mark, by the very id that the link was made for.

OLD_HOLDFAST names 0.6.0's program. CONTROL=1 restarts control with no upgrade.
"""
from kit import CONTROL, HOLDFAST, OLD, Campus, main, stop, until

STUDENT = "\ufeffs1024"


def body(folder):
    campus = Campus(folder)
    campus.program = OLD
    control = campus.usual()
    campus.book("physics", 0, 3600)
    link = campus.must("ticket", "--bare", "--stream", "physics", "--valid", "7d", "--for", STUDENT)
    until("the door", lambda: campus.door(link) == "open")
    stop(control)
    campus.program = OLD if CONTROL else HOLDFAST
    campus.control()
    campus.until_hosts(5)
    code, text = campus.holdfast("revoke", "--student", STUDENT)
    doors = [campus.door(link, relay) for relay in (1, 2, 3)]
    return code != 0 or doors == ["revoked"] * 3, (
        f"expected `revoke` to shut the student out or to fail; came exit {code}, {text!a}, and the doors {doors}")


main(body)
