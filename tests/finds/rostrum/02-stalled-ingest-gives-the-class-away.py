#!/usr/bin/env python3
"""A hall sends by SRT, and a second presenter keeps calling the other ingest host. The first host stalls for 7 s.

CONTROL=1 kills that host for as long.
"""
import signal
import time

from rig import CONTROL, Campus, Sender, address, main, until


def body(folder):
    campus = Campus(folder)
    lecture = campus.book("physics")

    def shown():
        return campus.shown(lecture["ticket"], "physics")

    Sender(campus, "first", address(lecture, "srt"), "red")
    until("the hall", lambda: shown() == "red")
    Sender(campus, "second", address(lecture, "srt", 2), "blue")
    time.sleep(5)
    assert shown() == "red"
    host = campus.hosts["ingest-1"]
    host.kill() if CONTROL else host.signal(signal.SIGSTOP)
    time.sleep(7)
    host.start() if CONTROL else host.signal(signal.SIGCONT)
    time.sleep(20)
    came = shown()
    return came == "red", f"expected the presenter who was on (red); 20 s after the fault a student is shown {came}"


main(body)
