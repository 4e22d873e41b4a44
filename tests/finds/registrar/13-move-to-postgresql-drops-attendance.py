#!/usr/bin/env python3
"""A campus moves to PostgreSQL by the steps of docs/control.md. A student watches for 20 s while control is stopped.

CONTROL=1 has the same stop and start, and stays with SQLite.
"""
import os
import re
import subprocess
import time

from rig import Campus, kit, upkeep

DAYS = "attendance_days = 30"


def play(campus):
    campus.configure(DAYS)
    campus.open()
    lecture = campus.book("physics", "--input", "test")
    campus.until_state(lecture, "live")
    link, file = campus.ticket("--stream", "physics", "--for", "s1024"), campus.database

    kit.stop(campus.control)
    student = upkeep.Campus.watch(campus, link)
    time.sleep(20)
    kit.stop(student)
    if not kit.CONTROL:
        campus.use_postgresql()
        campus.configure(DAYS)
        steps = re.search(r"```sh\n(timeout .*?)```", (kit.HOLDFAST.parents[1] / "docs/control.md").read_text(), re.S)
        subprocess.run(["sh", "-ec", steps[1]], check=True, stdout=subprocess.DEVNULL, env=os.environ | {
            "FILE": str(file), "URL": campus.database, "HOLDFAST_CONFIG": str(campus.config),
            "PATH": f"{kit.HOLDFAST.parent}:{os.environ['PATH']}"})
    campus.start_control()
    time.sleep(15)
    rows = campus.do("attendance", "--lecture", lecture).splitlines()[1:]
    return bool(rows), f"expected the student in the lecture's attendance; its rows are {rows}"


kit.main(Campus, play)
