#!/usr/bin/env python3
"""Relays that have a revocation only from their encoders restart together. The pool hosts hear control throughout.

With `over` the lecture has ended by then, and the recorder restarts too. CONTROL=1 cuts them off after `revoke`.
"""
import collections
import time

from veil import kit, rig


def body(folder):
    campus = rig.Campus(folder, recorder=1)
    lecture, link = campus.begin(record="yes"), campus.link("physics", "eve")
    names = [*campus.roles["relay"], "recorder-1"]
    host, path = ("recorder-1", "recordings") if rig.option("over") else ("relay-1", "join")
    kit.until("a copy", lambda: campus.recordings("recorder-1", link))

    def door():
        return campus.fetch(host, f"/{path}?ticket={link}")[0]

    if rig.CONTROL:
        campus.output("revoke", "--student", "eve")
    with campus.cut("control-1", names):
        print(*campus.command("revoke", "--student", "eve"))
        kit.until("a refusal", lambda: door() == 403)
        if rig.option("over"):
            campus.command("lecture", "end", lecture["id"])
            time.sleep(10)
        for name in names:
            campus.hosts[name].kill()
        for name in names:
            campus.hosts[name].start()
        answers, end = [], time.time() + 20
        while time.time() < end:
            answers.append(door())
            time.sleep(0.05)
    return 200 not in answers, f"expected no 200 at /{path} in 20 s; got {dict(collections.Counter(answers))}"


rig.main(body)
