#!/usr/bin/env python3
"""Each sync of a lone recorder's disk takes 7 s for a while. Meanwhile recording is turned off for 4 s.

CONTROL=1 leaves the disk quick. `two` has a second recorder, with a quick disk. `mild` makes a sync take 3 s.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture, option  # noqa: E402
from sites import CONTROL, main, pictures_of, read_copy  # noqa: E402


def body(folder):
    lecture = Lecture(folder, False, recorder=1 + option("two"))
    site = lecture.site
    time.sleep(6)
    lecture.recorder.sync_takes(0 if CONTROL else 3 if option("mild") else 7)
    lecture.switch("no")
    time.sleep(4)
    lecture.switch("yes")
    began = time.time()
    time.sleep(12)
    lecture.recorder.sync_takes(0)
    time.sleep(25)
    lecture.end()
    time.sleep(15)
    copy = read_copy(site, "recorder-1", site.recordings("recorder-1", lecture.ticket)[0])
    played = {number for number, _ in copy["pictures"]}
    seen = [(at - began, number) for at, number, _ in pictures_of(lecture.student)
            if began + 6.5 < at < lecture.ended - 0.5]
    lost = [round(at, 1) for at, number in seen if played.isdisjoint(range(number - 9, number + 10))]
    return not lost, (f"expected the {len(seen)} pictures from 6.5 s after the switch; the copy lacks {len(lost)}, "
                      f"from and to {lost[:1] + lost[-1:]} s, and is called {lecture.state()}")


main(body)
