#!/usr/bin/env python3
"""A relay stalls from a private caption until recording is on again. All clocks are right.

Later that relay crashes and starts, and the recorders are restarted one at a time. With `power`, all hosts lose power.
A recorder reads the transcript from whichever relay it hears first, so that is tried a few times.
"""
import signal
import time

from one_lecture import Lecture, option
from sites import CONTROL, main


def body(folder):
    lecture = Lecture(folder, False, recorder=2)
    site, relay = lecture.site, lecture.site.hosts["relay-1"]
    time.sleep(3)
    lecture.say("public 1")
    lecture.switch("no")
    time.sleep(5)
    if not CONTROL:
        relay.signal(signal.SIGSTOP)
    lecture.say("private")
    lecture.switch("yes")
    time.sleep(5)
    relay.signal(signal.SIGCONT)
    time.sleep(3)
    lecture.say("public 2")
    for step in "kill", "start":
        for host in site.hosts.values() if option("power") else [relay]:
            getattr(host, step)()
    time.sleep(10)
    for name in site.roles["recorder"] * 4 * (not option("power")):
        site.hosts[name].restart()
        time.sleep(2.3)
    lecture.end()
    time.sleep(15)
    expected, got = ["public 1", "public 2"], lecture.played()
    return got == [expected] * 2, f"expected each recorder to play the captions {expected}; got {got}"


main(body)
