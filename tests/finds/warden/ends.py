#!/usr/bin/env python3
"""Plays steps under a campus's lecture, and compares the list's state with what the archive lacks.

The arguments are the program, the number of recorders, and steps: seconds, off, on, leave, end, or VERB:HOST.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture  # noqa: E402
import sites  # noqa: E402

main = sites.main


def body(folder):
    lecture, pauses = Lecture(folder, False, int(sys.argv[2])), []
    site = lecture.site
    for step in sys.argv[3:]:
        verb, _, name = step.partition(":")
        if name:
            for each in site.roles.get(name, [name]):
                host = site.hosts[each]
                host.stall(verb == "hang") if verb in ("hang", "wake") else getattr(host, verb)()
        elif verb == "off":
            pauses.append([time.time() - 1.5, float("inf")])
            lecture.switch("no")
        elif verb == "on":
            lecture.switch("yes")
            pauses[-1][1] = time.time() + 4
        elif verb in ("leave", "end"):
            lecture.presenter.terminate() if verb == "leave" else lecture.end()
        else:
            time.sleep(float(verb))
    lost = [at for at in lecture.lost()[0] if not any(start < at < end for start, end in pauses)]
    state = lecture.state()
    return state == ("damaged" if lost else "ready"), f"{len(lost)} public frames are lost, and it is {state}"


if __name__ == "__main__":
    main(body)
