#!/usr/bin/env python3
"""A recorder with a new disk leaves out the key that follows a pause, and so every picture until the next key.

With `frozen`, it keeps its disk, and only stands still while recording is turned on. That did not show it.
"""
import signal
import time

from rig import CONTROL, Campus, comes_true, main, option


def body(folder):
    campus = Campus(folder)
    lecture, (first, second) = campus.begin(record="yes"), (campus.hosts[each] for each in campus.roles["recorder"])
    time.sleep(5)
    campus.switch(lecture, "no")
    time.sleep(3)
    if option("frozen"):
        first.signal(signal.SIGSTOP)
    time.sleep(3 - time.time() % 1)  # the earlier in its second the switch comes, the wider the window is
    campus.switch(lecture, "yes")
    time.sleep(4 if CONTROL else 2.6)
    campus.seat("relay-1", lecture["ticket"], "physics")
    time.sleep(45)

    def replace_disk(host):
        host.kill()
        host.wipe()
        host.start()

    def pictures():
        for each in first, second:
            comes_true(lambda: (campus.note_of(each.name, lecture) or {}).get("copy_state"), 30)
        return [len(set(campus.served(each.name, lecture)["numbers"])) for each in (first, second)]

    first.signal(signal.SIGCONT) if option("frozen") else replace_disk(first)
    time.sleep(12)
    campus.finish(lecture)
    before, code = pictures(), campus.command("status", "--wait", "20")[0]
    replace_disk(second)
    time.sleep(15)
    after = pictures()
    print(campus.output("recording", "list"))
    return min(before + after) > 0.9 * before[1], (
        f"expected both recorders to play about {before[1]} pictures; they played {before} while status exited {code}, "
        f"and {after} once the second had a new disk too")


main(body)
