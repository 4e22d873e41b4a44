#!/usr/bin/env python3
"""A hall with two encoders, and a presenter (blue) who stays on after `lecture end`. Then the next one (red) calls.

The arguments are the program, the next presenter's host, and steps: end, bye, plug, or stop, kill, start or restart
with an encoder's number, such as stop2.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../rostrum"))
from rig import CONTROL, Hall, Sender, comes_true, main, say, until  # noqa: E402, F401


def play(folder, host, steps):
    hall = Hall(folder)
    stayer = Sender(hall, "first", hall.url, "blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    time.sleep(3)
    for step in steps:
        if step == "end":
            assert "has ended" in hall.command("lecture", "end")[1]
        elif step == "bye":
            stayer.stop()
        elif step == "plug":
            stayer.is_on = False
            with hall.cut("first"):
                stayer.process.kill()
                time.sleep(7)
        else:
            getattr(hall.hosts[f"encoder-{step[-1]}"], step[:-1])()
        time.sleep(4)
    assert "has not begun" in hall.command("lecture", "list", host="encoder-2")[1]
    Sender(hall, host, hall.url, "red")
    comes_true(lambda: hall.shown(hall.ticket, "lecture") == "red", 20)
    came = hall.shown(hall.ticket, "lecture")
    say(hall.command("status", host="encoder-2")[1])
    return came == "red", f"expected the next presenter (red); a student is shown {came}"


if __name__ == "__main__":
    main(lambda folder: play(folder, sys.argv[2], sys.argv[3:]))
