#!/usr/bin/env python3
"""In a hall, an early student waits with a short link's pass, and watches. The lecture before has no recording.

That is because the recorder was down for it. FAULT=deleted deletes it, as one does a sound check. CONTROL=1 keeps it.
"""
import time

import rigs

FAULT = rigs.use("ledger")
from kit import CONTROL, Hall, main, until  # noqa: E402


def body(folder):
    is_missed = not CONTROL and not FAULT
    hall = Hall(folder, recorder=1, encoder=1, later=["recorder-1"] * is_missed)

    def offered(ticket):
        return [each["lecture"] for each in hall.recordings("recorder-1", ticket) if each["ended"]]

    presenter = hall.present(hall.url, colour="red")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    time.sleep(4)
    presenter.kill()
    hall.output("lecture", "end")
    if is_missed:
        time.sleep(35)
        hall.hosts["recorder-1"].start()
    else:
        check = until("its copy", lambda: offered(hall.ticket))[0]
        if not CONTROL:
            hall.output("recording", "delete", check)
    time.sleep(4)
    link = hall.output("ticket", "--bare", "--for", "ada", "--valid", "1m")
    answer = hall.ask("relay-2", f"/join?ticket={link}")
    student = hall.seat("relay-2", answer["ticket"])
    time.sleep(65)
    hall.present(hall.url)
    until("the student's picture", lambda: student.frames)
    time.sleep(8)
    hall.output("lecture", "end")
    until("the copy", lambda: answer["lecture"] in offered(hall.ticket))
    got = offered(answer["ticket"])
    return got == [answer["lecture"]], (
        f"expected the pass with which a student watched {answer['lecture']} to open its recording; it opens {got}, "
        f"and the link {offered(link)}")


main(body)
