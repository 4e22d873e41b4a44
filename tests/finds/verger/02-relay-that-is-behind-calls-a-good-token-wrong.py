#!/usr/bin/env python3
"""While control is down, a relay starts with an empty disk. A captioner then posts there with the lecture's token.

CONTROL=1 leaves the relay its disk.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from one_lecture import Lecture  # noqa: E402
from sites import CONTROL, main  # noqa: E402


def body(folder):
    lecture = Lecture(folder, False)
    site, relay = lecture.site, lecture.site.hosts["relay-1"]
    site.hosts["control-1"].kill()
    relay.kill()
    if not CONTROL:
        relay.wipe()
    relay.start()
    time.sleep(6)
    token = {"Authorization": f"Bearer {lecture.booking['keys']['caption_token']}"}
    came = [site.ask(each, "/captions", "Good morning", token)["status"] for each in site.roles["relay"]]
    door = site.ask("relay-1", f"/join?ticket={lecture.ticket}")["status"]
    return set(came) <= {202, 503}, f"expected 202 or 503 at each relay; came {came}, and /join at the first {door}"


main(body)
