#!/usr/bin/env python3
"""A recorder whose disk is slow as a lecture opens takes nothing of it, though it has room in memory."""
import time

from kit import CONTROL, Campus, main, until
from student import read_archive


def body(folder):
    campus = Campus(folder, recorder=1, has_slow_disks=True)
    recorder = campus.hosts["recorder-1"]
    recorder.sync_takes(0 if CONTROL else 10)
    lecture = campus.book("physics", record="yes")
    campus.present(lecture["keys"]["presenter_urls"][0], redials=True)
    campus.until_live(lecture)
    recorder.sync_takes(10)  # so in the control it turns slow just after the opening
    student = campus.seat("relay-1", lecture["ticket"], "physics", 35)
    time.sleep(10)
    state = campus.states()["recorder-1"]
    time.sleep(20)
    recorder.sync_takes(0)
    time.sleep(10)
    campus.output("lecture", "end", lecture["id"])
    until("the recording", lambda: " ready " in campus.command("recording", "list")[1], 120)
    held = read_archive(recorder.disk / "recorder-1" / lecture["id"])
    seen = {checksum for _, checksum, kind, *_ in student.frames if kind < 3}
    assert len(seen) > 500
    lost = len(seen - held["frames"])
    return lost == 0, (f"expected all {len(seen)} frames that a student got in the archive; it lacks {lost}, and has "
                       f"{len(held['sound']) / 50:.0f} s of sound of over 40; the recorder was called {state}")


main(body)
