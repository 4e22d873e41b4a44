#!/usr/bin/env python3
"""A hall's hosts first start with clocks that are 100 s ahead, and are mended before any link or lecture is made.

CONTROL=1 has right clocks throughout.
"""
import time

import rigs

rigs.use("ledger", "tally")
from rig import CONTROL, Hall, main, set_clock, until  # noqa: E402


def body(folder):
    names = ["encoder-1", "relay-1", "relay-2", "relay-3"]
    hall = Hall(folder, encoder=1, later=names)
    for name in names:
        set_clock(name, 0 if CONTROL else 100)
        hall.hosts[name].start()
    time.sleep(3)
    for name in names:
        set_clock(name, 0)
    time.sleep(5)
    link = hall.output("ticket", "--bare", "--lecture", "next")
    before = hall.ask("relay-2", f"/join?ticket={link}")
    time.sleep(75)
    hall.present(hall.url)
    other = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: other.frames)
    after = hall.ask("relay-2", f"/join?ticket={link}")
    return after["status"] == 200, (f"expected a link for this lecture to open it; it got {before['status']} when it "
                                    f"was made, and {after['status']} {after.get('error', '')} in the lecture")


main(body)
