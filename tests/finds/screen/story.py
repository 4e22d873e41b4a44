#!/usr/bin/env python3
"""Plays the steps that follow the program, the number of recorders, and whether the lecture opens recorded.

A step is a number of seconds, off, on, say, end, remove, look, or VERB:HOST,HOST where a role stands for its hosts.
"""
import signal
import subprocess
import sys
import time

from veil import Lecture, rig


def body(folder):
    campus = rig.Campus(folder, recorder=int(sys.argv[2]))
    lecture, cuts, snapshots = Lecture(campus, sys.argv[3]), {}, {}

    def look():
        found = {name: lecture.on_disk(name) | lecture.served(name) for name in campus.roles["recorder"]}
        for name, counts in found.items():
            print(name, counts, (campus.note_of(name, lecture.booking) or {}).get("pauses"))
        return sum(private for counts in found.values() for private, _ in counts.values())

    def cut(host, peers):
        cuts[host] = campus.cut(host.name, peers)
        cuts[host].__enter__()

    def copy(source, target):
        subprocess.call(["rm", "-rf", target])
        subprocess.call(["cp", "-a", source, target])

    def place(host):
        return campus.place(host.name, lecture.booking)

    steps = {"off": lecture.off, "on": lecture.on, "say": lecture.say, "look": look,
             "end": lambda: campus.api(f"/lectures/{lecture.booking['id']}/end", ""),
             "remove": lambda: campus.api(f"/lectures/{lecture.booking['id']}/remove", ""),
             "delete": lambda: print(campus.command("recording", "delete", lecture.booking["id"]))}
    verbs = {"snap": lambda host: snapshots.update({host: host.snapshot()}),
             "restore": lambda host: host.wipe(snapshots[host]),
             "backup": lambda host: copy(place(host), folder / "backup"),
             "putback": lambda host: copy(folder / "backup", place(host)),
             "nonote": lambda host: (place(host) / "recording.json").unlink(),
             "cut": lambda host: cut(host, ["control-1"]),
             "part": lambda host: cut(host, ["control-1", *campus.roles["recorder"]]),
             "heal": lambda host: cuts.pop(host).__exit__(None, None, None),
             "freeze": lambda host: host.signal(signal.SIGSTOP), "thaw": lambda host: host.signal(signal.SIGCONT)}
    for step in sys.argv[4:]:
        verb, _, names = step.partition(":")
        if not names:
            steps[verb]() if verb in steps else time.sleep(float(verb))
        for name in (each for word in names.split(",") if word for each in campus.roles.get(word, [word])):
            verbs[verb](campus.hosts[name]) if verb in verbs else getattr(campus.hosts[name], verb)()
    print(lecture.spans, len(lecture.private_frames()), "private frames were seen live;", lecture.said)
    private = look()
    return private == 0, f"expected nothing private; found {private}; status exits {campus.command('status')[0]}"


rig.main(body)
