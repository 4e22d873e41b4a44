#!/usr/bin/env python3
"""A hall's presenter stays on after `lecture end`. The second argument names what happens next."""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../rostrum"))
from rig import CONTROL, Campus, Hall, Sender, address, comes_true, dns, kit, main, say, until  # noqa: E402, F401


def after_the_end(folder, encoders, options=""):
    """Gives the hall and its presenter, who is blue. With two encoders a relay takes the call."""
    hall = Hall(folder, encoder=encoders)
    stayer = Sender(hall, "first", hall.url + options, "blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    time.sleep(3)
    hall.output("lecture", "end")
    time.sleep(3)
    assert "has not begun" in hall.output("lecture", "list")
    return hall, stayer


def judge(hall, expected, seconds=15):
    time.sleep(seconds)
    came = hall.shown(hall.ticket, "lecture")
    say(hall.output("lecture", "list"))
    return came.startswith(expected), f"expected {expected}; a student of the next class is shown {came}"


def play(folder, case):
    way, fault, seconds, *more = case.split("-")
    hall, stayer = after_the_end(folder, 2 if way == "relay" else 1, "&latency=3000000" * ("far" in more))
    host = hall.hosts["relay-1" if way == "relay" and "encoder" not in more else "encoder-1"]
    stayer.is_on = not {"first", "second"} & set(more)
    if fault == "rival":
        with hall.cut("first"):
            Sender(hall, "second", hall.url, "red")
            until("the next lecture", lambda: "has begun" in hall.output("lecture", "list"))
            time.sleep(int(seconds))
        return judge(hall, "red")
    if fault in ("cut", "in", "out"):
        with hall.cut(host.name if "encoder" in more else "first", way=fault.replace("cut", "both")):
            time.sleep(int(seconds))
    else:
        begin, end = {"stop": (host.stop, host.start), "kill": (host.kill, host.start), "bye": (stayer.stop, int),
                      "stall": (lambda: host.signal(signal.SIGSTOP), lambda: host.signal(signal.SIGCONT))}[fault]
        begin()
        time.sleep(int(seconds))
        end()
    for laptop in {"first", "second"} & set(more):
        Sender(hall, laptop, hall.url, "red")
        return judge(hall, "red")
    return judge(hall, "nothing")


if __name__ == "__main__":
    main(lambda folder: play(folder, sys.argv[2]))
