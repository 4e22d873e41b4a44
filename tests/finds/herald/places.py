#!/usr/bin/env python3
"""A campus's presenter (red) meets faults while a second (blue) keeps calling. Each further argument is a case."""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../rostrum"))
from rig import CONTROL, Browser, Campus, Hall, Sender, address, comes_true  # noqa: E402, F401
from rig import dns, kit, main, nft, say, until  # noqa: E402, F401


def strike(campus, fault, seconds):
    host = campus.hosts.get("ingest-1")
    if fault in ("cut", "in", "out"):
        with campus.cut("first", way=fault.replace("cut", "both")):
            time.sleep(seconds)
    elif fault == "reset":
        nft("ingest-1", "add table inet wall; add chain inet wall in { type filter hook input priority 0; };"
                        f"add rule inet wall in ip saddr {campus.addresses['first']} meta l4proto tcp"
                        " reject with tcp reset")
        time.sleep(seconds)
        nft("ingest-1", "delete table inet wall")
    elif fault == "forgotten":
        port = kit.shell("nsenter --net=/run/netns/first ss -Htn state established").split()[2].rpartition(":")[2]
        nft("first", "add table inet nat; add chain inet nat out { type filter hook output priority 0; };"
                     f"add rule inet nat out tcp sport {port} reject with tcp reset")
        time.sleep(seconds)
    elif fault in ("apart", "deaf", "dumb"):
        with campus.cut("ingest-1", ["agent-1", "agent-2"], {"apart": "both", "deaf": "in", "dumb": "out"}[fault]):
            time.sleep(seconds)
    elif fault in ("halt", "crash"):
        for name in campus.roles["agent"]:
            campus.hosts[name].signal(signal.SIGSTOP) if fault == "halt" else campus.hosts[name].kill()
        time.sleep(seconds)
        for name in campus.roles["agent"]:
            campus.hosts[name].signal(signal.SIGCONT) if fault == "halt" else campus.hosts[name].start()
    elif fault == "wait":
        time.sleep(seconds)
    else:
        begin, end = {"stop": (host.stop, host.start), "kill": (host.kill, host.start),
                      "stall": (lambda: host.signal(signal.SIGSTOP), lambda: host.signal(signal.SIGCONT))}[fault]
        begin()
        time.sleep(seconds)
        end()


def trial(campus, case, stream="physics"):
    """A case is WAY-FAULT-SECONDS, and more such pairs. Gives what a student is shown afterwards."""
    way, *steps = case.split("-")
    lecture = campus.book(stream)
    url = address(lecture, "srt") + "&latency=2000000" if way == "far" else address(lecture, way)
    first = Sender(campus, "first", url, "red")
    until("the first presenter", lambda: campus.shown(lecture["ticket"], stream) == "red")
    second = Sender(campus, "second", address(lecture, "srt", 2), "blue")
    time.sleep(4)
    assert campus.shown(lecture["ticket"], stream) == "red"
    for fault, seconds in zip(steps[::2], steps[1::2]):
        strike(campus, fault, float(seconds))
    time.sleep(8)
    comes_true(lambda: campus.shown(lecture["ticket"], stream) == "red", 12)
    came = campus.shown(lecture["ticket"], stream)
    say(case, lecture["id"], "shows", came, "after calls:", first.calls)
    first.stop()
    second.stop()
    campus.output("lecture", "end", lecture["id"])
    return came


def one_trial(folder, case):
    came = trial(Campus(folder, takes_all=True), case)
    return came == "red", f"expected the presenter who was on (red); 20 s after the fault a student is shown {came}"


def body(folder):
    campus = Campus(folder, takes_all=True)
    lost = [case for at, case in enumerate(sys.argv[2:]) if trial(campus, case, f"s{at}") != "red"]
    return not lost, f"expected the first presenter each time; the class was lost in {lost}"


if __name__ == "__main__":
    main(body)
