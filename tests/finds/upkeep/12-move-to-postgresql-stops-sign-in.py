#!/usr/bin/env python3
"""A campus moves to an empty PostgreSQL by docs/control.md, and reads its timetable again. A student signs in.

If that page's steps name `course link`, that is run too. CONTROL=1 only restarts control.
"""
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

from kit import CONTROL, HOLDFAST, Campus, at, main, stop, until

sys.path.append(str(HOLDFAST.parents[1] / "tests/operations"))
from lti_platform import Platform  # noqa: E402


def postgresql(campus):
    user = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups", "env", "-C", "/"]
    programs, data = max(Path("/usr/lib/postgresql").glob("*/bin")), campus.folder / "postgresql"
    data.mkdir(0o700)
    shutil.chown(data, "postgres")
    subprocess.run([*user, programs / "initdb", "--no-sync", "-A", "trust", "-U", "holdfast", "-E", "UTF8", data],
                   check=True, capture_output=True)
    campus.start("postgresql", *user, programs / "postgres", "-D", data, "-k", data, "-h", "127.0.0.1")
    until("PostgreSQL", lambda: subprocess.call(["pg_isready", "-q", "-h", "127.0.0.1"]) == 0)
    return "postgresql://holdfast@127.0.0.1/postgres"


def play(campus):
    test = unittest.TestCase()
    test.folder = campus.folder
    platform = Platform(test)
    campus.configure(platform.section())
    campus.open()
    file = campus.folder / "term.csv"
    file.write_text(f"stream,from,until\nphysics,{at(campus.zero + 7200)},{at(campus.zero + 9000)}\n"
                    f"history,{at(campus.zero - 60)},{at(campus.zero + 20)}\n")
    campus.do("lecture", "add", "--csv", file)
    campus.do("course", "link", 7, "--stream", "physics")
    assert platform.launch(4431, {}).status == 303
    until("history's end", lambda: campus.api("/lectures?stream=history")["lectures"][0]["state"] == "ended")

    stop(campus.control)
    if not CONTROL:
        campus.database = postgresql(campus)
        campus.configure(platform.section())
    campus.start_control()
    campus.until_up("agent-1", "relay-1", "relay-2", "relay-3")
    print(campus.run("lecture", "add", "--csv", file))
    if "course link" in (HOLDFAST.parents[1] / "docs/control.md").read_text():
        campus.do("course", "link", 7, "--stream", "physics")
    status, link = platform.launch(4431, {}).status, campus.run("ticket", "--stream", "history")
    return (status, link[0]) == (303, 0), (
        f"expected a sign-in, and a link for the finished course's recordings; the launch gives {status}, ticket exits "
        f"{link[0]} ({link[1].partition(' says ')[2]}), and doctor exits {campus.run('doctor')[0]}")


main(Campus, play)
