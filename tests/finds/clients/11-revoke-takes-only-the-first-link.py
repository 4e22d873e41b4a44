#!/usr/bin/env python3
"""The operator revokes three leaked links from a file, with `holdfast revoke --link "$(cat leaked.txt)"`.

CONTROL=1 gives each as an argument of its own.
"""
import json

from kit import CONTROL, Campus, ask, main


def body(folder):
    campus = Campus(folder)
    campus.book("physics", input="test").until_encoders_run()
    leaked = campus.must("ticket", "--stream", "physics", "--valid", "120d", "--for", "s1", "s2", "s3")
    code, text = campus.holdfast("revoke", "--link", *(leaked.split() if CONTROL else [leaked]))
    doors = [json.loads(ask(4401, "/join?" + link.partition("#")[2])[1]).get("code", "open") for link in leaked.split()]
    return code != 0 or doors == ["revoked"] * 3, (
        f"expected all three revoked, or a refusal; it exits {code} with {text.splitlines()[-1]!r}; links: {doors}")


main(body)
