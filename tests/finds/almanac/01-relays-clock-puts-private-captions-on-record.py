#!/usr/bin/env python3
"""In a pause, a relay reboots with a clock that is 20 s fast. Later the recorders are restarted, one at a time.

A recorder reads the transcript from whichever relay it hears first, so that is tried a few times.
"""
import time

from one_lecture import Lecture
from sites import CONTROL, main, tally


def body(folder):
    lecture = Lecture(folder, False, recorder=2)
    site, relay = lecture.site, lecture.site.hosts["relay-1"]
    time.sleep(3)
    lecture.say("public 1")
    lecture.switch("no")
    time.sleep(5)
    lecture.say("private")
    relay.kill()
    tally.set_clock(relay.name, 0 if CONTROL else 20)
    relay.start()
    time.sleep(3)
    lecture.switch("yes")
    time.sleep(6)
    lecture.say("public 2")
    for name in site.roles["recorder"] * 4:
        site.hosts[name].restart()
        time.sleep(2.3)
    lecture.end()
    time.sleep(15)
    expected, got = ["public 1", "public 2"], lecture.played()
    return got == [expected] * 2, f"expected each recorder to play the captions {expected}; got {got}"


main(body)
