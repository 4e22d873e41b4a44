#!/usr/bin/env python3
"""A hall's lone recorder is down for the last 20 s of a lecture, and is back just after the presenter has left.

FAULT=whole has it down for the whole lecture. CONTROL=1 leaves it up.
"""
import time

import rigs

FAULT = rigs.use("ledger")
from kit import CONTROL, Hall, main, until  # noqa: E402


def body(folder):
    hall = Hall(folder, recorder=1, encoder=1)
    recorder = hall.hosts["recorder-1"]
    time.sleep(3)
    if FAULT and not CONTROL:
        recorder.kill()
    presenter = hall.present(hall.url, colour="red")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    token = {"Authorization": f"Bearer {hall.config['access']['caption_token']}"}
    assert hall.ask("relay-1", "/captions", "For this class only", token)["status"] == 202
    time.sleep(8)
    if not FAULT and not CONTROL:
        recorder.kill()
    time.sleep(5)
    own = hall.output("ticket", "--bare", "--valid", "1h")
    time.sleep(15)
    presenter.kill()
    time.sleep(5)
    other = hall.output("ticket", "--bare", "--valid", "1h")
    time.sleep(2)
    if not CONTROL:
        recorder.start()
    time.sleep(10)
    hall.output("lecture", "end")
    until("its copy", lambda: any(each["ended"] for each in hall.recordings("recorder-1", hall.ticket)))
    seen = [[round(each["seconds"]) for each in hall.recordings("recorder-1", link)] for link in (own, other)]
    return bool(seen[0]) and not seen[1], (
        f"expected the recording for a link made in the lecture, and none for one made after it; their seconds: {seen}")


main(body)
