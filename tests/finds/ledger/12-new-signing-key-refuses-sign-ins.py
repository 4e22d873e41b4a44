#!/usr/bin/env python3
"""While two control hosts differ in their signing key, as in step 2 of a change, half of all sign-ins are refused."""
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Campus, main
from lms import SETTINGS, Platform


def body(folder):
    campus = Campus(folder, SETTINGS, control=2)
    platform = Platform(campus)
    campus.book("physics", input="test", max_mbps=0.5)
    campus.output("course", "link", "7", "--stream", "physics")
    pair = tomllib.loads(subprocess.check_output([campus.program, "secret", "--pair"], text=True))
    (old_key, old_public), (key, public) = (
        (each["signing_keys"][0], each["public_keys"][0]) for each in (campus.config["control"], pair))

    def restart(*names):
        for name in names:
            campus.hosts[name].restart()
            campus.output("status", "--wait", "40")

    def sign_in(count):
        with ThreadPoolExecutor(4) as pool:
            return Counter(pool.map(lambda n: platform.launch("relay-1", {"sub": f"s{n}"}).status, range(count)))

    campus.edit(f'"{old_public}"', f'"{old_public}", "{public}"')  # the steps of docs/control.md
    restart(*campus.names[1:])
    begun = platform.login("relay-1", {})  # she is typing her password
    if not CONTROL:
        campus.edit(old_key, key)
    campus.hosts["control-1"].stop()
    assert sign_in(1) == {303: 1}
    campus.hosts["control-1"].start()
    campus.output("status", "--wait", "40")
    between = sign_in(40)
    restart("control-2")
    time.sleep(2)
    last = platform.request("relay-1", "/lti/launch", *begun).status
    return between == {303: 40} and last == 303, (
        f"expected 303 for every sign-in; between the two restarts they got {dict(between)}, and one that spanned "
        f"them got {last}")


main(body)
