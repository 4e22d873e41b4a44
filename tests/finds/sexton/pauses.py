#!/usr/bin/env python3
"""pauses.py HOLDFAST CASE [two]: a pause beside a recorder's fault. Nothing private may stay, nor public go.

The cases are the functions in CASES. `two` has a second recorder, which is left alone.
`set_back` also takes `key` (a takeover in the pause), `minute` (the clock is 60 s slow, not an hour), `stays`
(recording is not turned on again) and `unheard` (it is, before the recorder hears control).
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture, option  # noqa: E402
from sites import CONTROL, main, pictures_of, read_archive, read_copy, tally  # noqa: E402


class Run(Lecture):
    def __init__(self, folder):
        super().__init__(folder, False, recorder=1 + option("two"))
        self.began, self.pauses, self.seen = time.time(), [], None
        time.sleep(6)

    def off(self, seconds):
        self.switch("no")
        self.pauses.append([time.time(), float("inf")])
        time.sleep(seconds)

    def on(self, seconds):
        self.pauses[-1][1] = time.time()
        self.switch("yes")
        time.sleep(seconds)

    def deaf(self):
        return self.site.cut("recorder-1", ["control-1"])

    def private(self, at):
        return any(begin + 0.7 < at < end for begin, end in self.pauses)

    def private_frames(self, host="recorder-1"):
        kept = {each[0] for each in read_archive(self.site.hosts[host].disk / host / self.id)["frames"]}
        return sum(self.private(at) and checksum in kept for at, checksum, *_ in list(self.student.frames))


def twice(run):
    run.recorder.sync_takes(3)
    run.off(4), run.on(9), run.off(4), run.on(12)
    run.recorder.sync_takes(0)


def ends_slow(run):
    run.recorder.sync_takes(7)
    run.off(4), run.on(12), run.end()
    time.sleep(8)
    run.recorder.sync_takes(0)


def ends_deaf(run):
    with run.deaf():
        run.off(10), run.end()
        time.sleep(2)


def deaf_slow(run):
    with run.deaf():
        run.recorder.sync_takes(3)
        run.off(10)
    time.sleep(5)
    run.on(14)
    run.recorder.sync_takes(0)


def killed(run):
    """The note still has the pause open, and the archive has what followed it."""
    run.off(3)
    run.recorder.sync_takes(0 if CONTROL else 3)
    run.on(9)
    run.recorder.kill()
    run.recorder.sync_takes(0)
    with run.deaf():
        run.recorder.start()
        time.sleep(4)
    time.sleep(10)


def set_back(run):
    """It took private pictures while cut off, and restarts in a new epoch. CONTROL=1 leaves its clock right."""
    while time.time() % 60 > 33:  # the note is written at each full minute
        time.sleep(0.2)
    with run.deaf():
        run.off(19)
        run.say("Private")
        if option("key"):
            encoders = run.site.api(f"/lectures/{run.id}")["encoders"]
            run.site.hosts[next(f"agent-{each['agent']}" for each in encoders if each["state"] == "leads")].kill()
        time.sleep(4)
        run.seen = pictures_of(run.student)
        hosts = [run.recorder, *(run.site.hosts[each] for each in run.site.roles["agent"] + run.site.roles["relay"])]
        for host in hosts:
            host.kill()
        tally.set_clock("recorder-1", 0 if CONTROL else -60 if option("minute") else -3600)
        for host in hosts[1:]:
            host.start()
        time.sleep(6)
        run.recorder.start()
        time.sleep(4)
        if option("unheard"):
            run.on(1)
    time.sleep(6)
    print("private frames 6 s after it could hear control:", run.private_frames())
    if not option("stays") and not option("unheard"):
        run.on(8)


CASES = {each.__name__: each for each in (twice, ends_slow, ends_deaf, deaf_slow, killed, set_back)}


def judge(folder, case):
    run = Run(folder)
    case(run)
    if not hasattr(run, "ended"):
        run.end()
    time.sleep(22)
    seen, site, came = run.seen or pictures_of(run.student), run.site, {}
    public = [(at, number) for at, number, _ in seen if run.began + 4 < at < run.ended - 0.5
              and not any(begin - 1.5 < at < end + 6.5 for begin, end in run.pauses)]
    private = {number for at, number, _ in seen if run.private(at)}
    for host in site.roles["recorder"]:
        listed = site.recordings(host, run.ticket)
        copy = read_copy(site, host, listed[0]) if listed else {"pictures": [], "played": []}
        played = {number for number, _ in copy["pictures"]}
        lost = [at for at, number in public if played.isdisjoint(range(number - 9, number + 10))]
        came[host] = {"private frames": run.private_frames(host), "private pictures played": len(private & played),
                      "private captions played": copy["played"], "public pictures lost": len(lost)}
        came[host]["private captions"] = read_archive(site.hosts[host].disk / host / run.id)["captions"]
    return not any(any(each.values()) for each in came.values()), (
        f"of {len(private)} private and {len(public)} public pictures came {came}, called {run.state()}")


if __name__ == "__main__":
    main(lambda folder: judge(folder, CASES[sys.argv[2]]))
