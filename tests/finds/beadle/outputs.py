#!/usr/bin/env python3
"""After `lecture end`, a hall's first output and its backup at another address go, and the next presenter calls.

Each further argument is a round, such as `first.bye-second.plug`. An output says bye, crashes, or has its plug pulled.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../rostrum"))
from rig import CONTROL, Hall, Sender, main, say, until  # noqa: E402, F401


def leave(hall, sender, host, how):
    sender.is_on = False
    if how == "plug":
        with hall.cut(host):
            sender.process.kill()
            time.sleep(7)
    else:
        sender.process.kill() if how == "crash" else sender.stop()
        time.sleep(4)


def one_round(hall, case):
    senders = {"first": Sender(hall, "first", hall.url, "blue")}
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture") == "blue")
    senders["second"] = Sender(hall, "second", f"{hall.url}&streamid=backup-of-{hall.addresses['first']}", "blue")
    time.sleep(5)
    hall.output("lecture", "end")
    time.sleep(3)
    for step in case.split("-"):
        host, how = step.split(".")
        leave(hall, senders[host], host, how)
    time.sleep(3)
    successor = Sender(hall, "first", hall.url, "red")
    time.sleep(5)
    came = hall.shown(hall.ticket, "lecture")
    say(case, came, hall.command("lecture", "list")[1])
    for each in [successor, *senders.values()]:
        each.stop()
    return came


def body(folder):
    hall, missed = Hall(folder, encoder=1), []
    for case in sys.argv[2:]:
        if one_round(hall, case) != "red":
            missed.append(case)
        time.sleep(3)
        hall.command("lecture", "end" if case not in missed else "start")
    return not missed, f"expected the next presenter each time; they were shown to nobody after {missed}"


if __name__ == "__main__":
    main(body)
