#!/usr/bin/env python3
"""Two recorders and no fault. Recording is turned off for 9 s, up to 11 times, until a caption's two places differ.

CONTROL=1 leaves it on. A number after the program is the pauses' length.
"""
import itertools
import re
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture  # noqa: E402
from sites import CONTROL, main, read_archive  # noqa: E402


def body(folder):
    lecture = Lecture(folder, False, recorder=2)
    site, hosts = lecture.site, lecture.site.roles["recorder"]

    def last_cue(host):
        listed = site.recordings(host, lecture.ticket)
        text = site.fetch(host, listed[0]["url"] + "captions.vtt")[1].decode() if listed else ""
        return re.findall(r"(\S+) -->.*\n(.*)", text)[-1:] or [("", host)]

    time.sleep(6)
    for number in range(11):
        lecture.switch("yes" if CONTROL else "no")
        time.sleep(float(sys.argv[2]) if sys.argv[2:] else 9)
        [(at, line)], [(other_at, other_line)] = map(last_cue, hosts)
        if line == other_line and at != other_at:
            print(f"{line} is at {at} and at {other_at}")
            break
        lecture.switch("yes")
        time.sleep(4)
        lecture.say(f"Line {number}")
        time.sleep(5)
    lecture.end()
    time.sleep(25)
    for host in hosts:
        sound = read_archive(site.hosts[host].disk / host / lecture.id)["sound"]
        gaps = [round(after - at, 2) for (_, at), (_, after) in itertools.pairwise(sound) if after - at > 1]
        print(host, "has", len(sound), "sounds, with gaps of", gaps)
    lengths = [site.recordings(host, lecture.ticket)[0]["seconds"] for host in hosts]
    return lengths[0] == lengths[1], f"expected copies of one length; came {lengths} s, called {lecture.state()}"


main(body)
