#!/usr/bin/env python3
"""A campus has a hall's `access.revoked`, as docs/campus.md leaves it. That student's revocation is undone.

CONTROL=1 revokes the student on the campus instead.
"""
import subprocess
import time

from rig import NEW, Campus, kit


def body(folder):
    subprocess.check_output([NEW, "init", "--config", folder / "hall"])
    line = subprocess.run([NEW, "revoke", "--config", folder / "hall", "--student", "bob"], text=True,
                          capture_output=True).stdout.splitlines()[-1]
    campus = Campus(folder, NEW, {} if kit.CONTROL else {"access": line})
    campus.until_live(campus.book("law", input="test", max_mbps=0.5))
    if kit.CONTROL:
        campus.output("revoke", "--student", "bob")
    link = campus.link("law", "bob")
    assert campus.join(link) == "revoked"
    code, text = campus.command("revoke", "--undo", "--id", campus.output("revoke", "--list").split()[0])
    time.sleep(2)
    answer = campus.join(link)
    return code != 0 or answer == 200, (f"expected the student back in, or a failure; the command exited {code} with "
                                        f"'{text.splitlines()[-1]}', and the link got {answer}")


kit.main(body)
