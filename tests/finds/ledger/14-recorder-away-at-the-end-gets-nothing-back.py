#!/usr/bin/env python3
"""The only recorder is away for 3 s, in which the lecture ends. It is given neither its last captions nor frames."""
import time

from kit import CONTROL, Hall, main, until
from student import read_archive


def body(folder):
    hall = Hall(folder, encoder=1, recorder=1)
    recorder = hall.hosts["recorder-1"]
    hall.present(hall.url)
    hall.output("status", "--wait", "40")
    lecture = hall.ask("relay-2", f"/join?ticket={hall.ticket}")["lecture"]
    student = hall.seat("relay-2", hall.ticket)
    time.sleep(8)
    recorder.kill()
    token = {"Authorization": f"Bearer {hall.config['access']['caption_token']}"}
    assert hall.fetch("relay-2", "/captions", "The exam is on Friday.", token)[0] == 202
    time.sleep(2)
    if not CONTROL:
        hall.output("lecture", "end")
    time.sleep(1)
    recorder.start()
    time.sleep(5)
    hall.output("lecture", "end")
    until("the recording", lambda: " ready " in hall.command("recording", "list")[1])
    time.sleep(5)
    held = read_archive(recorder.disk / "recorder-1" / lecture)
    lost = sum(checksum not in held["frames"] for _, checksum, kind, *_ in student.frames if kind < 3)
    return bool(held["captions"]), (f"expected the confirmed caption in the archive; it has {held['captions']}, and "
                                    f"lacks {lost} frames")


main(body)
