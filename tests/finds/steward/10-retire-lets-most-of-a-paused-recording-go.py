#!/usr/bin/env python3
"""A lecture has a pause, and its relays and encoders lose power near its end. Later its only recorder is retired.

CONTROL=1 leaves out the pause.
"""
import time

from rig import NEW, Campus, kit, record
from student import read_archive


def body(folder):
    campus = Campus(folder, NEW, recorder=2, later=["recorder-2"])

    def lose_power(lecture):
        if not kit.CONTROL:
            campus.api("/lectures", lecture["fields"] | {"record": "no"})
            time.sleep(2)
        hosts = [campus.hosts[name] for name in campus.roles["agent"] + campus.roles["relay"]]
        for host in hosts:
            host.kill()
        for host in hosts:
            host.start()
        campus.api("/lectures", lecture["fields"])
        time.sleep(18)

    lecture = record(campus, "law", 60, lose_power, input="lavfi:testsrc2=r=30:s=320x180")

    def frames(name):
        return read_archive(campus.hosts[name].disk / name / lecture["id"])["frames"]

    # So that this short lecture takes 30 s to copy, as a long one does on a quick link.
    size = sum(path.stat().st_size for path in campus.hosts["recorder-1"].disk.rglob("*.hfa"))
    kit.shell(f"tc qdisc add dev recorder-2 root tbf rate {size * 8 // 30}bit burst 16k latency 100ms")
    campus.hosts["recorder-2"].start()
    kit.until("its retirement", lambda: campus.command("host", "retire", "recorder-1")[1].endswith("stopped now."), 100)
    campus.hosts["recorder-1"].stop()
    time.sleep(10)
    had, kept = frames("recorder-1"), frames("recorder-2")
    print(campus.command("recording", "list")[1])
    return had <= kept, (f"expected all {len(had)} frames at the new recorder after 'It can be stopped now'; it has "
                         f"{len(kept)}")


kit.main(body)
