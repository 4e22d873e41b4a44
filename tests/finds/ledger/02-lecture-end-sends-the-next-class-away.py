#!/usr/bin/env python3
"""A student who came after the last lecture's last picture is told "ended" if the operator runs `lecture end`."""
import time

from kit import CONTROL, Hall, main, until


def body(folder):
    hall = Hall(folder, {"encoder": f"ends_after_s = {30 if CONTROL else 60}"}, encoder=1, relay=2)
    presenter = hall.present(hall.url)
    hall.output("status", "--wait", "40")
    until("the lecture", lambda: "has begun" in hall.output("lecture", "list"))
    presenter.terminate()
    time.sleep(20)
    came = hall.ask("relay-2", f"/join?ticket={hall.ticket}")
    assert came["status"] == 200 and "has begun" in hall.output("lecture", "list")
    if not CONTROL:  # or else it ends by itself
        hall.output("lecture", "end")
    until("the end", lambda: "has not begun" in hall.output("lecture", "list"))
    hall.present(hall.url)
    until("the next lecture", lambda: "has begun" in hall.output("lecture", "list"))
    # As the page asks, by docs/protocol.md.
    door = hall.ask("relay-2", f"/join?ticket={hall.ticket}&lecture={came['lecture']}&since={came['time']}")
    return door["status"] == 200, ("expected that a page which came 20 s after the last picture is let into the next "
                                   f"lecture; got {door['status']} {door.get('error', door.get('lecture'))}")


main(body)
