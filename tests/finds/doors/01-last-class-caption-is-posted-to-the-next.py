#!/usr/bin/env python3
"""In a hall, a relay is away from the last class's last caption until the next class has begun.

CONTROL=1 leaves that relay up.
"""
import subprocess
import time

import rigs

rigs.use("ledger")
from kit import CONTROL, Hall, main, until  # noqa: E402


def body(folder):
    hall = Hall(folder, recorder=1, encoder=1)
    relay = hall.hosts["relay-3"]
    presenter = hall.present(hall.url, colour="red")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    captioner = subprocess.Popen([hall.program, "caption", "--config", folder / "holdfast.toml"],
                                 stdin=subprocess.PIPE, text=True, bufsize=1)
    for _ in range(3):
        captioner.stdin.write("Good morning\n")
        time.sleep(2)
    if not CONTROL:
        relay.stop()
    captioner.stdin.write("For this class only\n")
    until("the line", lambda: "For this class only" in first.transcript.values())
    presenter.kill()
    hall.output("lecture", "end")
    time.sleep(8)
    hall.present(hall.url)
    link = hall.output("ticket", "--bare", "--lecture", "current")
    second = hall.seat("relay-2", link)
    until("the next picture", lambda: second.frames)
    time.sleep(2)
    if not CONTROL:
        relay.start()
    time.sleep(10)
    hall.output("lecture", "end")
    recording = until("its copy", lambda: [each for each in hall.recordings("recorder-1", link) if each["ended"]])[0]
    time.sleep(5)
    cues = hall.fetch("recorder-1", recording["url"] + "captions.vtt")[1].count(b"-->")
    read = list(second.transcript.values())
    return not read and not cues, f"expected no caption in the next class; it read {read}, and its recording has {cues}"


main(body)
