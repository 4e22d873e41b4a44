#!/usr/bin/env python3
"""A browser that presents by WHIP has no microphone for 1.5 s. From then on its sound is that far ahead of its picture.

CONTROL=1 keeps the microphone.
"""
import os
import signal
import statistics
import time

from whip_kit import CONTROL, main, measure, open_campus, open_lecture, present, until

PAUSE = "await wait(9); await audio.sender.replaceTrack(null); await wait(1.5); await audio.sender.replaceTrack(sound);"


def body(folder):
    lecture = open_lecture(open_campus(folder))
    browser = present(lecture, after="await connect();" + ("" if CONTROL else PAUSE))
    until("the call", lambda: "page: connected" in browser.log.read_text())
    time.sleep(40)
    os.killpg(browser.pid, signal.SIGKILL)
    offsets = measure(lecture.export())["sound behind ms"]
    assert len(offsets) >= 8, offsets
    return (abs(statistics.median(offsets[-4:])) < 400,
            f"expected each beep with its flash; in the recording they are {offsets} ms behind")


main(body)
