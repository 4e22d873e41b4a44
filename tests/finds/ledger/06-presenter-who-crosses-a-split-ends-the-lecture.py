#!/usr/bin/env python3
"""In a long split, the presenter calls a relay of the other side. That side ends the lecture for want of a source."""
import contextlib
import time

from kit import CONTROL, Hall, main, until


def body(folder):
    hall = Hall(folder, {"encoder": "ends_after_s = 20", "relays.2": 'input = "srt://0.0.0.0:9000"'})
    presenter = hall.present(hall.url)
    hall.output("status", "--wait", "40")
    ticket = hall.output("ticket", "--bare", "--lecture", "current")
    student = hall.seat("relay-1", ticket)
    until("a picture", lambda: student.frames)
    with contextlib.ExitStack() as split:
        for host in () if CONTROL else ("encoder-1", "relay-1"):
            split.enter_context(hall.cut(host, ["encoder-2", "relay-2", "relay-3"]))
        time.sleep(30)
        assert student.frames[-1][0] > time.time() - 1 and student.sources[-1][1] == 1, "the class watches it live"
        presenter.terminate()
        presenter = hall.present(hall.url.replace("relay-1", "relay-2"))
        time.sleep(10)
    time.sleep(10)
    assert presenter.poll() is None
    door = hall.ask("relay-1", f"/join?ticket={ticket}")
    is_told = student.refusal == 7 or any(source == 3 for _, source in student.sources)
    return door["status"] == 200 and not is_told, (
        f"expected that the lecture goes on when its presenter calls again at once; its link got {door['status']}, "
        f"and a student was {'' if is_told else 'not '}told that it had ended")


main(body)
