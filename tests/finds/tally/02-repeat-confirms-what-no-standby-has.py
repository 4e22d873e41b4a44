#!/usr/bin/env python3
"""With synchronous replication, a repeated booking gets 200 though no standby has it. The failover then loses it."""
import time

from rig import CONTROL, PairedCampus, iso, main, sql, until


def body(folder):
    campus = PairedCampus(folder)
    start = time.time() + 86400
    fields = {"stream": "physics", "from": iso(start), "until": iso(start + 3600)}
    headers = campus.tokens | {"Idempotency-Key": "one", "X-Holdfast-Timeout": "5"}
    answers = []

    def book():
        answers.append(campus.ask("control-1", "/lectures", fields, headers, 5)["status"])
        return answers[-1] == 200

    # Just after the helm's write of each second, so that the booking is the first to wait for the standby.
    def helm():
        return sql("database-1", "SELECT revision FROM revisions WHERE name = 'helm'")

    until("the helm's write", lambda seen=helm(): helm() != seen, pause=0.01)
    with campus.cut("database-2", ["database-1"]):
        book()
        if not CONTROL:
            campus.hosts["database-1"].kill()
            campus.hosts["database-1"].start()
        deadline = time.time() + 20
        while not book() and time.time() < deadline:
            time.sleep(0.1)
        campus.fail_over()
    campus.make_standby()
    if answers[-1] != 200:
        until("a confirmed booking", book)
    campus.output("status", "--wait", "40")
    listed = campus.api("/lectures")["lectures"]
    return len(listed) == 1, f"the booking got {answers}; expected 1 lecture after the failover, and got {len(listed)}"


main(body)
