#!/usr/bin/env python3
"""A student watches while control is down. The relay that holds that is retired as soon as control is back.

CONTROL=1 waits 7 s before the retirement.
"""
import time

from kit import upkeep as kit


def play(campus):
    campus.configure("attendance_days = 30")
    campus.open()
    lecture = campus.book("physics", "--input", "test", end=65)
    link = campus.ticket("--stream", "physics", "--for", "s1024")
    time.sleep(3)
    kit.stop(campus.control)
    student = campus.watch(link)
    time.sleep(25)
    kit.stop(student)
    time.sleep(max(0, campus.zero + 70 - time.time()))
    file, = campus.folder.rglob("relay-*.attendance")
    # Just after one of its tries, which are 5 s apart and began with the relay.
    time.sleep((file.stat().st_mtime + 0.2 - time.time()) % 5)
    campus.start_control()
    time.sleep(7 * kit.CONTROL)
    code, text = campus.run("host", "retire", file.stem)
    if code == 0:
        kit.stop(campus.relays[int(file.stem[-1])])
    time.sleep(10)
    rows = campus.do("attendance", "--lecture", lecture).splitlines()[1:]
    return bool(rows), (
        f"expected the student's row; `host retire` gave {code} and {text.splitlines()[-1]!r}, and the rows are {rows}")


kit.main(kit.Campus, play)
