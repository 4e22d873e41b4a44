#!/usr/bin/env python3
"""0.6.0 revokes the first student of a roster that has a byte order mark. After the upgrade, new links are made
from the same roster.

OLD_HOLDFAST names 0.6.0's program. CONTROL=1 restarts the campus with no upgrade.
"""
from kit import CONTROL, HOLDFAST, OLD, Campus, main, stop, until

STUDENT = "\ufeffs1024"


def body(folder):
    campus = Campus(folder)
    campus.program = OLD
    control = campus.usual()
    campus.book("physics", 0, 3600)

    def link_for(student):
        return campus.must("ticket", "--bare", "--stream", "physics", "--valid", "7d", "--for", student)
    first = link_for(STUDENT)
    until("the door", lambda: campus.door(first) == "open")
    campus.must("revoke", "--student", STUDENT)
    assert campus.door(first) == "revoked"

    campus.program = OLD if CONTROL else HOLDFAST
    for server in (control, *campus.relays.values(), *campus.agents.values()):
        stop(server)
    campus.usual()
    classmate = link_for("s1025")
    until("the door", lambda: campus.door(classmate) == "open")
    print(ascii(campus.api("/revocations")))
    doors = [campus.door(first), campus.door(link_for(STUDENT))]
    return doors == ["revoked"] * 2, f"expected the student's old link and a new one to be revoked; came {doors}"


main(body)
