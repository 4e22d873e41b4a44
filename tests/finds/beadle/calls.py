#!/usr/bin/env python3
"""A campus's presenter (red) leaves or pauses while a second (blue) keeps calling. Each further argument is a case."""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../herald"))
from places import Campus, Sender, address, main, say, strike, until  # noqa: E402


def trial(campus, case, stream):
    way, fault, seconds = case.split("-")
    lecture = campus.book(stream)
    url = address(lecture, "srt") + "&latency=3000000" if way == "far" else address(lecture, way)
    first = Sender(campus, "first", url, "red")
    until("the first presenter", lambda: campus.shown(lecture["ticket"], stream) == "red")
    second = Sender(campus, "second", address(lecture, "srt", 2), "blue")
    time.sleep(3)
    if fault == "bye":
        first.stop()
        time.sleep(float(seconds))
        first = Sender(campus, "first", url, "red")
    elif fault == "sleep":
        first.process.send_signal(signal.SIGSTOP)
        time.sleep(float(seconds))
        first.process.send_signal(signal.SIGCONT)
    else:
        strike(campus, fault, float(seconds))
    time.sleep(9)
    came = campus.shown(lecture["ticket"], stream)
    say(case, "shows", came, "after calls:", first.calls)
    first.stop()
    second.stop()
    campus.output("lecture", "end", lecture["id"])
    return came == ("blue" if fault == "bye" else "red")


def body(folder):
    campus = Campus(folder, takes_all=True)
    wrong = [case for at, case in enumerate(sys.argv[2:]) if not trial(campus, case, f"s{at}")]
    return not wrong, f"expected a place to be lost only by a goodbye; it was otherwise in {wrong}"


main(body)
