#!/usr/bin/env python3
"""A recorder misses a deletion in a pause, and comes back with a full disk. Its next start undoes the deletion."""
import time

from rig import CONTROL, Campus, main


def body(folder):
    campus = Campus(folder, recorder=2)
    lecture, away = campus.begin(record="yes"), campus.hosts["recorder-1"]
    time.sleep(6)
    campus.say(lecture, "deleted words")
    time.sleep(12)
    campus.switch(lecture, "no")
    time.sleep(8)
    last = max(campus.served("recorder-2", lecture)["numbers"])
    away.kill()
    print(campus.command("recording", "delete", lecture["id"]))
    campus.switch(lecture, "yes")
    if not CONTROL:
        away.fill()
    away.start()
    time.sleep(15)

    def deleted_at(recorder):
        got = campus.served(recorder, lecture)
        return len({each for each in got["numbers"] if each <= last}), got["played"]

    meanwhile = deleted_at("recorder-1")
    away.stop()
    if not CONTROL:
        away.free()
    away.start()
    time.sleep(10)
    campus.finish(lecture)
    got = [deleted_at(each) for each in campus.roles["recorder"]]
    return [meanwhile, *got] == [(0, [])] * 3, (
        f"expected no deleted picture or caption; recorder 1 served {meanwhile} 15 s after its return, "
        f"and in the end the two served {got}")


main(body)
