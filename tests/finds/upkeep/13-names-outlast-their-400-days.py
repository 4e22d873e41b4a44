#!/usr/bin/env python3
"""A student signs in. The campus runs again 500 days later, and nobody has signed in since.

CONTROL=1 has another student sign in then.
"""
import sys
import time
import unittest

from kit import CONTROL, HOLDFAST, Campus, main, wait

sys.path.append(str(HOLDFAST.parents[1] / "tests/operations"))
from lti_platform import Platform  # noqa: E402

LATER = 500 * 86400


def play(campus):
    test = unittest.TestCase()
    test.folder = campus.folder
    platform = Platform(test)
    campus.configure(platform.section())
    campus.open()
    campus.book("physics", start=7200, end=9000)
    campus.do("course", "link", 7, "--stream", "physics")
    assert platform.launch(4431, {"name": "Ada Lovelace", "email": "ada@example.edu"}).status == 303
    campus.close()
    campus.later(LATER)
    campus.open()
    if CONTROL:
        now = int(time.time()) + LATER
        assert platform.launch(4431, {"sub": "bob", "iat": now, "exp": now + 300}).status == 303
    is_right = wait(lambda: "No such student" in campus.run("student", "Lovelace")[1], 75)
    return is_right, f"expected no such student after 500 days; came {campus.run('student', 'Lovelace')}"


main(Campus, play)
