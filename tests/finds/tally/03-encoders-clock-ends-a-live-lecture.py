#!/usr/bin/env python3
"""A hall's encoder restarts in mid-lecture, with its clock an hour ahead for 8 s. The lecture is ended for good."""
import time

from rig import CONTROL, Hall, main, set_clock


def body(folder):
    hall = Hall(folder, encoder=1)
    hall.present(hall.url, redials=True)
    hall.output("status", "--wait", "40")
    link = hall.output("ticket", "--bare", "--lecture", "current")
    watcher = hall.seat("relay-1", link)
    time.sleep(5)
    hall.hosts["encoder-1"].kill()
    set_clock("encoder-1", 0 if CONTROL else 3600)
    hall.hosts["encoder-1"].start()
    time.sleep(8)
    set_clock("encoder-1", 0)
    time.sleep(15)
    status, age = hall.ask("relay-2", f"/join?ticket={link}")["status"], time.time() - watcher.frames[-1][0]
    return status == 200 and age < 2, (f"expected the lecture to go on; its link gets {status}, and the watcher's last "
                                       f"picture is {age:.0f} s old")


main(body)
