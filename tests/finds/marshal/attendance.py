#!/usr/bin/env python3
"""Students sign in and watch. Control gets a new signing key, and loses its disk twice. All must be back each time."""
import subprocess
import time
import tomllib

from campus import Campus, comes_true, hall, main, sites, until, urls


def body(folder):
    site = Campus(folder, recorder=0)
    platform, control, lecture = sites.lms.Platform(site), site.hosts["control-1"], site.book("law")
    hall(site, urls(lecture, "srt:"))
    site.until_live(lecture)
    until("a launch", lambda: platform.launch("relay-1", {}) and site.api("/courses")["courses"], pause=2)
    site.api("/courses", {"course": "7", "stream": "law"})
    platform.launch("relay-1", {"name": "Ada Ö"})
    for who in ("ada", "bob"):
        site.seat("relay-3", site.link("law", who), "law", 8)
    time.sleep(22)

    def read():
        return [site.fetch("control-1", path, None, site.tokens, 10)[:2]
                for path in (f"/attendance?lecture={lecture['id']}", "/students?find=a", "/courses")]

    before, results = read(), []
    assert b"bob" in before[0][1] and b"Ada" in before[1][1], before
    pair = tomllib.loads(subprocess.check_output([site.program, "secret", "--pair"], text=True))
    for is_rotated in (False, True):
        if is_rotated:
            site.edit("public_keys = [", f'public_keys = ["{pair["public_keys"][0]}", ')
            site.upgrade(*site.names)
            site.edit("signing_keys = [", f'signing_keys = ["{pair["signing_keys"][0]}", ')
        control.kill()
        control.wipe()
        control.start()
        results.append(comes_true(lambda: read() == before, 10))
    return all(results), f"expected {before}; got {results}, and at last {read()}"


main(body)
