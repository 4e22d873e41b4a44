#!/usr/bin/env python3
"""A campus's signing key is replaced, and one relay misses the restart of step 1.

CONTROL=1 restarts it too.
"""
import subprocess
import time
import tomllib

from rig import NEW, Campus, Prometheus, kit


def body(folder):
    campus = Campus(folder, NEW)
    prometheus = Prometheus(campus)
    campus.until_live(campus.book("law", input="test", max_mbps=0.5))
    pair = tomllib.loads(subprocess.check_output([campus.program, "secret", "--pair"], text=True))
    (old_key, old_public), (key, public) = (
        (each["signing_keys"][0], each["public_keys"][0]) for each in (campus.config["control"], pair))
    campus.edit(f'"{old_public}"', f'"{old_public}", "{public}"')
    for name in campus.names:
        if name != "relay-1" or kit.CONTROL:
            campus.hosts[name].restart()
            campus.output("status", "--wait", "40")
    time.sleep(10)
    campus.edit(old_key, key)
    campus.hosts["control-1"].restart()
    time.sleep(45)
    answer, alerts = campus.join(campus.link("law", "ann")), prometheus.alerts()
    code, text = campus.command("status", "--wait", "10")
    print(text)
    return (answer == 200) == (code == 0), (
        f"expected a new link to work at fleet.url, or `status` to exit 1; the link got {answer}, `status` exited "
        f"{code}, and the alerts are {alerts}")


kit.main(body)
