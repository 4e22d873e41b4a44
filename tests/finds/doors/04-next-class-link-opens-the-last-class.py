#!/usr/bin/env python3
"""In a hall, a page with a link `--from` the next hour keeps asking. The last class ends 15 s before that hour.

CONTROL=1 has it end 45 s before.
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
    token = {"Authorization": f"Bearer {hall.config['access']['caption_token']}"}
    assert hall.ask("relay-1", "/captions", "For this class only", token)["status"] == 202
    hour = time.time() + 60
    held = link = hall.output("ticket", "--bare", "--from", iso(hour), "--valid", "1h")
    end = hour - (45 if CONTROL else 15)
    while held == link and time.time() < end - 5:
        held = hall.ask("relay-3", f"/join?ticket={link}").get("ticket", link)
        time.sleep(1)
    stranger = hall.seat("relay-3", held)
    time.sleep(max(0, end - time.time()))
    presenter.kill()
    hall.output("lecture", "end")
    until("its copy", lambda: any(each["ended"] for each in hall.recordings("recorder-1", hall.ticket)))
    live, read = stranger.colours().count("red"), list(stranger.transcript.values())
    kept = sum(len(hall.play_copy("recorder-1", each)) for each in hall.recordings("recorder-1", held))
    return live == kept == 0 and not read, (
        f"expected nothing of a class that ended before the link's start; its holder saw {live} pictures live and "
        f"{kept} of its recording, and read {read}")


main(body)
