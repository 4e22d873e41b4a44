#!/usr/bin/env python3
"""One presenter hangs up, and another begins. The first calls again, and is refused. The ingest host then restarts.

CONTROL=1 lets 16 s pass before the restart.
"""
import time

from rig import CONTROL, Campus, Sender, address, main, say, until


def body(folder):
    campus = Campus(folder, ingest=1)
    lecture = campus.book("physics")
    url = address(lecture, "srt")

    def shown():
        return campus.shown(lecture["ticket"], "physics")

    former = Sender(campus, "first", url, "blue")
    until("the first presenter", lambda: shown() == "blue")
    former.stop()
    time.sleep(1)
    Sender(campus, "second", url, "red")
    time.sleep(1.5)
    Sender(campus, "first", url, "blue")
    time.sleep(2)
    assert shown() == "red"
    time.sleep(16 * CONTROL)
    campus.hosts["ingest-1"].restart()
    say("restarted")
    time.sleep(20)
    came = shown()
    return came == "red", f"expected the presenter who was on (red); 20 s after the restart a student is shown {came}"


main(body)
