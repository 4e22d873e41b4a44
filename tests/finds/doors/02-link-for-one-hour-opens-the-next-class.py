#!/usr/bin/env python3
"""In a hall, a student reloads after their class has ended, while their link for its hour still has seconds to run.

The next class begins after that link has expired. CONTROL=1 leaves the reload out.
"""
import time

import rigs

rigs.use("ledger")
from kit import CONTROL, Hall, iso, main, until  # noqa: E402


def body(folder):
    hall = Hall(folder, recorder=1, encoder=1)
    presenter = hall.present(hall.url, colour="red")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    link = hall.output("ticket", "--bare", "--from", iso(time.time() - 3600 + 12), "--valid", "1h")
    held = hall.ask("relay-2", f"/join?ticket={link}")["ticket"]
    time.sleep(5)
    presenter.kill()
    hall.output("lecture", "end")
    time.sleep(3)
    if not CONTROL:
        held = hall.ask("relay-2", f"/join?ticket={link}").get("ticket", held)
    until("its expiry", lambda: hall.ask("relay-2", f"/join?ticket={link}").get("code") == "expired")
    time.sleep(10)
    hall.present(hall.url, colour="blue")
    second = hall.seat("relay-2", hall.ticket)
    until("the next picture", lambda: second.frames)
    stranger = hall.seat("relay-3", held)
    time.sleep(8)
    hall.output("lecture", "end")
    until("both copies", lambda: sum(each["ended"] for each in hall.recordings("recorder-1", hall.ticket)) == 2)
    live = stranger.colours().count("blue")
    kept = sum(colour == "blue" for each in hall.recordings("recorder-1", held)
               for _, colour in hall.play_copy("recorder-1", each))
    return live == kept == 0, (f"expected nothing of a class that began after the link's expiry; its holder saw {live} "
                               f"pictures live, and {kept} of its recording")


main(body)
