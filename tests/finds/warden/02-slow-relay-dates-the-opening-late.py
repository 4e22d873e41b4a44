#!/usr/bin/env python3
"""A lecture opens off the record. A relay is down when recording is turned on, and returns with a slow clock.

CONTROL=1 leaves its clock right.
"""
import secrets
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


def body(folder):
    site = sites.Campus(folder, recorder=2)
    booking, relay = site.book("physics", record="no"), site.hosts["relay-1"]
    sites.present(site, booking["keys"]["presenter_urls"][:1], 1)
    site.until_live(booking)

    def say(text):
        headers = {"Authorization": f"Bearer {booking['keys']['caption_token']}",
                   "Idempotency-Key": secrets.token_hex(8)}
        sites.until(text, lambda: site.ask("relay-2", "/captions", text, headers)["status"] == 200, 20)
        time.sleep(2)

    time.sleep(3)
    say("private")
    relay.kill()
    site.api("/lectures", booking["fields"] | {"record": "yes"})
    time.sleep(6)
    sites.tally.set_clock(relay.name, 0 if sites.CONTROL else -20)
    relay.start()
    time.sleep(4)
    say("public")
    for name in site.roles["recorder"] * 4:
        site.hosts[name].restart()
        time.sleep(2.3)
    site.output("lecture", "end", booking["id"])
    time.sleep(15)
    got = [sites.read_copy(site, host, site.recordings(host, booking["ticket"])[0])["played"]
           for host in site.roles["recorder"]]
    return got == [["public"]] * 2, f"expected each recorder to play the captions ['public']; got {got}"


sites.main(body)
