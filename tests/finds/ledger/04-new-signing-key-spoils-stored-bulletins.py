#!/usr/bin/env python3
"""After a change of the signing key, hosts keep a bulletin that only the old key opens."""
import subprocess
import time
import tomllib

from kit import CONTROL, Campus, comes_true, main


def body(folder):
    campus = Campus(folder, recorder=1)
    campus.until_live(campus.book("physics", input="test", max_mbps=0.5))
    pair = tomllib.loads(subprocess.check_output([campus.program, "secret", "--pair"], text=True))
    (old_key, old_public), (key, public) = (
        (each["signing_keys"][0], each["public_keys"][0]) for each in (campus.config["control"], pair))

    def restart(*names):
        for name in names:
            campus.hosts[name].restart()
            campus.output("status", "--wait", "40")

    campus.edit(f'"{old_public}"', f'"{old_public}", "{public}"')  # the steps of docs/control.md
    restart(*campus.names)
    campus.edit(old_key, key)
    restart("control-1")
    ticket = campus.link("physics", "ada")
    time.sleep(10)
    if not CONTROL:
        campus.edit(f'"{old_public}", ', "")
    campus.hosts["control-1"].stop()
    for name in ("relay-1", "recorder-1"):
        campus.hosts[name].restart()

    def answers():
        return [campus.ask(host, f"{path}?ticket={ticket}")["status"]
                for host, path in (("relay-1", "/join"), ("recorder-1", "/recordings"))]

    is_right = comes_true(lambda: answers() == [200, 200], 20)
    return is_right, f"expected 200 for a new link at a restarted relay and recorder; got {answers()}"


main(body)
