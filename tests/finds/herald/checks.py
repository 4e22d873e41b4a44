#!/usr/bin/env python3
"""A short sound check off the record, then recording is turned on, and then another sender begins the lecture.

The arguments are the program, the check's way, its seconds, and the lecture's way.
"""
import sys
import time

from places import Browser, Campus, address, main, say, until
from tape import read_copy, send


def after_a_check(folder, check, seconds, way):
    """Gives the first second of the lecture's 30 that the copy has a picture of, and how many it has sound of."""
    campus = Campus(folder, recorder=1, takes_all=True)
    lecture = campus.book("physics", record="no")
    until("the encoders", lambda: {each["state"] for each in campus.api(f"/lectures/{lecture['id']}")["encoders"]}
          & {"ready", "leads"})
    time.sleep(3)
    if check == "page":
        page = Browser(campus, "second", address(lecture, "page"), "#0000ff").share()
        time.sleep(seconds)
        page("tab.page.goto('about:blank').then(() => 0)")
    else:
        tester = send(campus, [address(lecture, check)], "second", "blue")
        time.sleep(seconds)
        tester.terminate()
    time.sleep(35)
    campus.api("/lectures", lecture["fields"] | {"record": "yes"})
    time.sleep(10)
    sender = send(campus, [address(lecture, way)])
    time.sleep(5)
    assert campus.shown(lecture["ticket"], "physics") == "red"
    time.sleep(24)
    sender.terminate()
    time.sleep(2)
    campus.output("lecture", "end", lecture["id"])
    time.sleep(8)
    say("the list:", campus.output("recording", "list"))
    if not campus.recordings("recorder-1", lecture["ticket"]):
        return 30, 0
    numbers, levels = read_copy(campus, lecture["ticket"])
    return min(numbers) / 30, sum(each > 800 for each in levels) / 30


def judge(folder, *case):
    first, sound = after_a_check(folder, *case)
    return first < 5 and sound > 25, (f"expected a recording of the lecture's 30 s; it lacks the first {first:.0f} s "
                                      f"of pictures, and has {sound:.0f} s of sound")


if __name__ == "__main__":
    main(lambda folder: judge(folder, sys.argv[2], float(sys.argv[3]), sys.argv[4]))
