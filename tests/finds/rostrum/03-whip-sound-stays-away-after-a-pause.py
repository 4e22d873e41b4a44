#!/usr/bin/env python3
"""A browser that presents by WHIP has no microphone for 12 s. CONTROL=1 leaves the microphone on."""
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../whip"))
from whip_kit import CONTROL, main, measure, open_campus, open_lecture, present, until  # noqa: E402

PAUSE = "await wait(6); await audio.sender.replaceTrack(null); await wait(12); await audio.sender.replaceTrack(sound);"


def body(folder):
    lecture = open_lecture(open_campus(folder))
    browser = present(lecture, after="await connect();" + ("" if CONTROL else PAUSE))
    until("the call", lambda: "page: connected" in browser.log.read_text())
    time.sleep(38)
    os.killpg(browser.pid, signal.SIGKILL)
    came, sent = measure(lecture.export()), 38 if CONTROL else 26
    return came["sound s"] > sent - 2, f"expected {sent} s of sound in the recording; it has {came}"


main(body)
