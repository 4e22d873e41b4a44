#!/usr/bin/env python3
"""A hall's encoder is 25 s slow, which the manual allows. A pass of the last class then opens the next lecture."""
import time

from rig import CONTROL, Hall, iso, main, set_clock, student


def body(folder):
    hall = Hall(folder, encoder=1)
    set_clock("encoder-1", 0 if CONTROL else -25)
    presenter = hall.present(hall.url, colour="blue")
    hall.output("status", "--wait", "40")
    link = hall.output("ticket", "--bare", "--from", iso(time.time() - 3590), "--valid", "1h")
    ticket = hall.ask("relay-1", f"/join?ticket={link}")["ticket"]
    assert student.Student(hall, "relay-1", ticket, "lecture").watch(12).colour() == "blue"
    hall.output("lecture", "end")
    presenter.terminate()
    time.sleep(8)
    hall.present(hall.url, colour="red")
    hall.output("status", "--wait", "40")
    visit = student.Student(hall, "relay-1", ticket, "lecture").watch(8)
    shown = visit.colours().count("red")
    return not shown, f"expected 410 for the last lecture's pass; got {visit.status}, and {shown} pictures of the next"


main(body)
