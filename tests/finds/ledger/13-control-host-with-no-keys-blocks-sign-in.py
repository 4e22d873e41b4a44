#!/usr/bin/env python3
"""One control host of two cannot fetch the platform's keys. Nobody can sign in, though the other is well."""
import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import CLIENTS, CONTROL, Campus, main
from lms import SETTINGS, Platform


def body(folder):
    campus = Campus(folder, SETTINGS, control=2)
    platform = Platform(campus)
    campus.book("physics", input="test", max_mbps=0.5)
    campus.output("course", "link", "7", "--stream", "physics")
    assert platform.launch("relay-1", {}).status == 303
    with contextlib.nullcontext() if CONTROL else campus.cut("control-1", [CLIENTS]):  # the platform's host
        platform.rotate_key()
        time.sleep(5)
        with ThreadPoolExecutor(3) as pool:
            got = Counter(pool.map(lambda n: platform.launch(f"relay-{1 + n % 3}", {}).status, range(24)))
        code = campus.command("status", host="control-2")[0]
    return got == {303: 24}, f"expected 303 by way of control-2; got {dict(got)}, and `status` exited {code}"


main(body)
