#!/usr/bin/env python3
"""`lecture end` exits 0 at an encoder that no other server hears, and the class watches on."""
import contextlib
import time

from kit import CONTROL, Hall, main, until


def body(folder):
    hall = Hall(folder)
    hall.present(hall.url)
    hall.output("status", "--wait", "40")
    ticket = hall.output("ticket", "--bare", "--lecture", "current")
    student = hall.seat("relay-2", ticket)
    until("a picture", lambda: student.frames)
    with contextlib.nullcontext() if CONTROL else hall.cut("encoder-1", hall.names):
        time.sleep(8)
        code, text = hall.command("lecture", "end")
        returned = time.time()
        time.sleep(10)
        late = hall.seat("relay-3", ticket)
        time.sleep(10)
        frames = sum(at > returned + 3 for at, *_ in student.frames)
    return code != 0 or frames + len(late.frames) == 0, (
        f"expected no picture after exit 0; it exited {code} with '{text.splitlines()[0]}', and in 20 s a student got "
        f"{frames} frames more and a newcomer {len(late.frames)}")


main(body)
