#!/usr/bin/env python3
"""Control and a recorder both get their disks of one earlier moment, or with `empty` new ones.

With `twin` there are two recorders, with `late` the lecture opens unrecorded, and with `chance` nobody is cut off.
"""
import contextlib
import time

from rig import CONTROL, Campus, main, option


def body(folder):
    campus = Campus(folder, recorder=2 if option("twin") else 1)
    hosts = [campus.hosts["recorder-1"], campus.hosts["control-1"]]
    lecture = campus.begin(record="no" if option("late") else "yes")
    time.sleep(4)
    snapshots = [None if option("empty") else each.snapshot() for each in hosts]
    for record, text in ("yes", "public 1"), ("no", "private"), ("yes", "public 2"):
        campus.switch(lecture, record)
        time.sleep(7)
        campus.say(lecture, text)
        time.sleep(7)
    for each in hosts:
        each.kill()
    for each, snapshot in zip(hosts[:1] if CONTROL else hosts, snapshots):
        each.wipe(snapshot)
    # Hosts report twice a second, and it is chance which is the first. Here the recorder is.
    others = [name for name in campus.names if name != "recorder-1"]
    with contextlib.nullcontext() if option("chance") else campus.cut("control-1", others):
        for each in hosts[::-1]:
            each.start()
        time.sleep(1)
    time.sleep(20)
    campus.finish(lecture)
    got = [campus.served(each, lecture) for each in campus.roles["recorder"]]
    got = [(len(set(each["numbers"])), each["played"]) for each in got]
    print(campus.command("recording", "list")[1], "; status exits", campus.command("status")[0])
    print(*(campus.note_of(each, lecture).get("pauses") for each in campus.roles["recorder"]), sep="\n")
    return got[0][0] > 0.9 * got[-1][0] and all(each[1] == ["public 1", "public 2"] for each in got), (
        f"expected the same pictures and the two public captions at each recorder; got {got}")


main(body)
