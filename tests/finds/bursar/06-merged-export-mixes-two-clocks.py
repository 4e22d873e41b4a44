#!/usr/bin/env python3
"""Recorder 1's clock is an hour ahead, and it stays down after a power cut of all but recorder 2 in mid-lecture.

The two folders are exported together. CONTROL=1 gives recorder 1 the right time.
"""
import re
import signal
import subprocess
import time

from kit import upkeep as kit


def play(hall):
    hall.open("lavfi:color=red:s=320x180")
    hall.recorder(2)
    usual = dict(hall.environment)
    kit.Campus.later(hall, 0 if kit.CONTROL else 3600)
    hall.recorder(1)
    hall.environment = usual
    lecture = hall.lecture()
    folders = [hall.disk(number) / lecture for number in (1, 2)]
    kit.until("its start", lambda: kit.frames_in(folders[0]))
    time.sleep(8)
    for each in (hall.recorders[1], hall.encoder, *hall.relays.values()):
        kit.stop(each, signal.SIGKILL)
    time.sleep(2)
    hall.relays = {number: hall.serve(f"relay-{number}", "--id", number) for number in (1, 2)}
    hall.encoder = hall.serve("encoder", "--input", "lavfi:color=blue:s=320x180")
    time.sleep(15)
    hall.do("lecture", "end")
    kit.until("its end", (folders[1] / "ended").exists)
    results = []
    for place, named in enumerate((folders[1:], folders)):
        file = hall.folder / f"{place}.mp4"
        code, _ = hall.run("export", *named, "-o", file, config=False)
        pixels = subprocess.check_output(["ffmpeg", "-v", "error", "-nostdin", "-i", file, "-vf", "fps=1,scale=1:1",
                                          "-f", "rawvideo", "-pix_fmt", "rgb24", "-"])
        results.append((code, "".join("R" if red > 128 else "B" for red in pixels[::3])))
    assert re.fullmatch("R+B+", results[0][1]), results
    return bool(re.fullmatch("R+B+", results[1][1])), (
        f"expected red seconds, and then blue ones; (exit, seconds) are {results[0]} for recorder 2's folder, "
        f"and {results[1]} for both")


kit.main(kit.Hall, play)
