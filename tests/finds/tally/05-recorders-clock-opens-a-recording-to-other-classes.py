#!/usr/bin/env python3
"""One of a hall's two recorders is an hour ahead for 2 s. Both then show the lecture to the class that comes next."""
import time

from rig import CONTROL, Hall, iso, main, set_clock, until


def body(folder):
    hall = Hall(folder, encoder=1, recorder=2)
    presenter = hall.present(hall.url, colour="red")
    hall.output("status", "--wait", "40")
    time.sleep(6)
    set_clock("recorder-1", 0 if CONTROL else 3600)
    time.sleep(2)
    set_clock("recorder-1", 0)
    time.sleep(10)
    presenter.terminate()
    hall.output("lecture", "end")
    until("the copy", lambda: " ready " in hall.command("recording", "list")[1])
    time.sleep(40)
    link = hall.output("ticket", "--bare", "--from", iso(time.time()), "--valid", "2h")
    got = {host: sum(len(hall.play_copy(host, each)) for each in hall.recordings(host, link))
           for host in hall.roles["recorder"]}
    return not any(got.values()), f"expected nothing for a link that began 40 s after the end; it played {got} pictures"


main(body)
