#!/usr/bin/env python3
"""Two recorders' disks fill in a pause that they have yet to hear of."""
import time

from veil import Lecture, rig


def body(folder):
    campus = rig.Campus(folder)
    lecture, recorders = Lecture(campus), campus.roles["recorder"]
    filled = [] if rig.CONTROL else [campus.hosts[name] for name in recorders]
    time.sleep(8)
    with campus.cut("control-1", recorders):
        lecture.off()
        for host in filled:
            time.sleep(3)
            host.fill()
        time.sleep(6)
    time.sleep(6)
    for host in filled:
        host.free()
    lecture.on()
    time.sleep(10)
    campus.finish(lecture.booking)
    found = [lecture.on_disk(name) for name in recorders]
    return not any(private for each in found for private, _ in each.values()), (
        f"expected nothing private on disk; got (private, all) {found}")


rig.main(body)
