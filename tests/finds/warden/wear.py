#!/usr/bin/env python3
"""Plays steps on a lone recorder's finished recording, and prints what students get after each.

A step is rm:GLOB, spoil:GLOB, zero:GLOB, stop, start, look, or retire, which hands it over to a second recorder.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../herald"))
from copies import Recorded, kit  # noqa: E402


def body(folder):
    tape, name = Recorded(folder), "recorder-1"
    for step in ["look", *sys.argv[2:]]:
        verb, _, pattern = step.partition(":")
        for path in sorted(tape.folder.glob(pattern))[-1:] if pattern else ():
            {"rm": path.unlink, "spoil": lambda: tape.spoil(path),
             "zero": lambda: path.write_bytes(bytes(path.stat().st_size))}[verb]()
        if verb == "stop":
            tape.host.stop()
        elif verb == "start":
            tape.host.start()
        elif verb == "retire":
            tape.campus.hosts[name := "recorder-2"].start()
            print(tape.campus.command("host", "retire", "recorder-1"))
        if verb in ("look", "start", "retire"):
            time.sleep(12)
            offers = tape.campus.recordings(name, tape.lecture["ticket"])
            print(step, [(len(tape.campus.play_copy(name, each)), kit.iso(each["started"]),
                          tape.campus.fetch(name, each["url"] + "captions.vtt")[0]) for each in offers],
                  tape.campus.command("recording", "list")[1])
    return True, "done"


kit.main(body)
