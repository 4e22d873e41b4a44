#!/usr/bin/env python3
"""deletions.py HOLDFAST CASE: `recording delete` beside a recorder's fault. The cases are the functions in CASES."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
from one_lecture import Lecture, option  # noqa: E402
from sites import CONTROL, main, pictures_of, read_archive, read_copy  # noqa: E402


class Run(Lecture):
    def __init__(self, folder, recorder=2):
        super().__init__(folder, False, recorder)
        self.recorders = self.site.roles["recorder"]
        time.sleep(8)
        self.say("First part")

    def delete(self):
        began = time.time()
        code, text = self.site.command("recording", "delete", self.id)
        print(f"`recording delete` exited {code} after {time.time() - began:.0f} s: {text!r}")
        return text

    def kept(self, since, until):
        """For each recorder, how many of the frames that the student got then it has. And how many those are."""
        got = {each[1] for each in list(self.student.frames) if each[2] < 3 and since < each[0] < until}
        return [len(got & {each[0] for each in read_archive(self.site.hosts[host].disk / host / self.id)["frames"]})
                for host in self.recorders], len(got)

    def served(self, since, until):
        """For each recorder, how many of the pictures of that time a student can play."""
        seen = {number for at, number, _ in pictures_of(self.student) if since < at < until}
        return [sum(number in seen for copy in self.site.recordings(host, self.ticket)
                    for number, _ in read_copy(self.site, host, copy)["pictures"]) for host in self.recorders]

    def listed(self):
        text = self.site.command("recording", "list")[1]
        return text.split()[1] if text.startswith(self.id) else text

    def hold_disk(self, is_held):
        """Writes hang or, with the option `syncs`, only syncs."""
        if option("syncs"):
            self.recorder.sync_takes(60 * is_held)
        else:
            self.recorder.stall(is_held)


def hung_in_a_pause(folder):
    run = Run(folder)
    while not 2 < time.time() % 60 < 55:  # each full minute the note is written
        time.sleep(0.2)
    run.hold_disk(not CONTROL)
    run.switch("no")
    time.sleep(3)
    assert "Deleted on recorder-2" in run.delete(), "recorder-1 had not yet heard of the pause"
    run.switch("yes")
    since = time.time() + 7
    time.sleep(27)
    until = time.time() - 2
    print("before the disk is back:", run.kept(since, until))
    run.hold_disk(False)
    time.sleep(10)
    run.end()
    time.sleep(15)
    kept, count = run.kept(since, until)
    return kept == [count] * 2, (f"expected at both recorders the {count} frames from after recording was turned on "
                                 f"again; came {kept}, of which {run.served(since, until)} play, called {run.listed()}")


def missed_in_a_pause(folder):
    run = Run(folder)
    until, away = time.time(), run.site.hosts["recorder-2"]
    run.switch("no")
    time.sleep(3)
    if not CONTROL:
        away.kill() if option("kill") else away.stop()
    assert "Deleted on recorder-1" in run.delete()
    time.sleep(2)
    run.end()
    time.sleep(15)
    if not CONTROL:
        away.start()
    time.sleep(20)
    kept, count = run.kept(0, until)
    played = run.served(0, until)
    return not any(kept + played), (f"expected none of the {count} deleted frames; the recorders have {kept}, and a "
                                    f"student can play {played} pictures; the list says {run.listed()!r}")


def nothing_was_deleted(folder):
    run = Run(folder, 1)
    until = time.time()
    run.end()
    time.sleep(12)
    run.hold_disk(not CONTROL)
    text = run.delete()
    run.hold_disk(False)
    time.sleep(5)
    kept, count = run.kept(0, until)
    return ("Nothing was deleted" in text) == (kept[0] > 0), f"it said {text!r}, and {kept} of {count} frames are left"


def refused(folder):
    """One recorder has missed that recording is on again."""
    run = Run(folder)
    run.switch("no")
    time.sleep(4)
    with run.site.cut("recorder-1", ["relay-1"] if CONTROL else ["control-1", "recorder-2"]):
        run.switch("yes")
        since = time.time() + 7
        time.sleep(19)
        until = time.time() - 2
        text = run.delete()
    assert "is being recorded" in text
    time.sleep(10)
    run.end()
    time.sleep(15)
    kept, count = run.kept(since, until)
    return kept == [count] * 2, (f"expected the {count} frames of a lecture whose deletion was refused; came {kept}, "
                                 f"called {run.listed()}")


def missed_and_resumed(folder):
    run = Run(folder)
    until, away = time.time(), run.site.hosts["recorder-2"]
    run.switch("no")
    time.sleep(3)
    away.kill()
    assert "Deleted on recorder-1" in run.delete()
    run.switch("yes")
    since = time.time() + 7
    time.sleep(17)
    run.end()
    time.sleep(12)
    run.recorder.restart()
    away.start()
    time.sleep(20)
    old, (new, count) = run.kept(0, until)[0], run.kept(since, run.ended - 1)
    return not any(old + run.played()) and new == [count] * 2, (
        f"deleted frames {old}, captions {run.played()}; of {count} later ones {new}; called {run.listed()}")


CASES = {each.__name__: each for each in (hung_in_a_pause, missed_in_a_pause, nothing_was_deleted, refused,
                                          missed_and_resumed)}

if __name__ == "__main__":
    main(CASES[sys.argv[2]])
