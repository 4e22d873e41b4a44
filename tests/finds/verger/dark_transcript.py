#!/usr/bin/env python3
"""A lecture is not recorded. All hosts lose power twice, control comes back last, and captions go on throughout."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture  # noqa: E402
from sites import main, student  # noqa: E402


def body(folder):
    lecture = Lecture(folder, False)
    site = lecture.site

    def read():
        return [list(student.Student(site, each, lecture.ticket, "physics").watch(3).transcript.values())
                for each in site.roles["relay"]]

    lecture.switch("no")
    for text in "1", "2", "3":
        lecture.say(text)
        if text != "3":
            others = [host for name, host in site.hosts.items() if name != "control-1"]
            for host in site.hosts.values() if text == "1" else others:
                host.kill()
            for host in others:
                host.start()
            time.sleep(8)
    print("with control down:", read())
    visit = site.seat("relay-1", lecture.ticket, "physics")
    site.hosts["control-1"].start()
    time.sleep(5)
    lecture.say("4")
    print("shown live:", [each[2] for each in visit.lines.values()])
    came = read()
    return [sorted(each) for each in came] == [list("1234")] * 3, f"expected four lines at each relay; came {came}"


main(body)
