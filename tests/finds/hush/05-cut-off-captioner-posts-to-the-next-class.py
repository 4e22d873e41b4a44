#!/usr/bin/env python3
"""In a hall, the captioner's network is out from before a class's last two lines until the next class has begun.

CONTROL=1 leaves the network up.
"""
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/ledger"))
from kit import CLIENTS, CONTROL, Hall, main, nft, until  # noqa: E402


def body(folder):
    hall = Hall(folder, recorder=1, encoder=1)
    presenter = hall.present(hall.url, colour="red")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    captioner = subprocess.Popen([hall.program, "caption", "--config", folder / "holdfast.toml"],
                                 stdin=subprocess.PIPE, text=True, bufsize=1)
    captioner.stdin.write("Good morning\n")
    until("the line", lambda: first.transcript)
    time.sleep(2)
    began = time.monotonic()
    nft(CLIENTS, "add table inet out; add chain inet out out { type filter hook output priority 0; }")
    if not CONTROL:
        nft(CLIENTS, "add rule inet out out tcp dport 443 drop")
    captioner.stdin.write("For this class only\nAnd so is this\n")
    time.sleep(2)
    presenter.kill()
    hall.output("lecture", "end")
    time.sleep(8)
    hall.present(hall.url)
    time.sleep(4)
    nft(CLIENTS, "delete table inet out")
    away = time.monotonic() - began
    link = hall.output("ticket", "--bare", "--lecture", "current")
    second = hall.seat("relay-2", link)
    until("the next picture", lambda: second.frames, 15)
    time.sleep(8)
    hall.output("lecture", "end")
    recording = until("its copy", lambda: [each for each in hall.recordings("recorder-1", link) if each["ended"]])[0]
    time.sleep(5)
    cues = hall.fetch("recorder-1", recording["url"] + "captions.vtt")[1].count(b"-->")
    read = list(second.transcript.values())
    return not read and not cues, (f"expected no caption in the next class; after {away:.0f} s it read {read}, "
                                   f"and its recording has {cues}")


main(body)
