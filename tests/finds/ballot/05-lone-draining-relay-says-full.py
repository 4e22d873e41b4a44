#!/usr/bin/env python3
"""A lecture's only relay drains, and students join meanwhile. The control has a second relay, which is dead."""
import time

from ballot import campus, joins, kit

FULL = 2


def body(folder):
    site, lecture = campus(folder, relay=2 if kit.CONTROL else 1)
    link = lecture["ticket"], "maths"
    watching = site.swarm(*link, 3)
    kit.until("a class", lambda: watching() == 3)
    if kit.CONTROL:
        site.hosts["relay-2"].kill()
        time.sleep(2)
    site.hosts["relay-1"].process.terminate()
    seen = joins(site, ["relay-1"], 19.5, *link)
    full = [asked for asked, _, _, outcome in seen if outcome == FULL]
    return not full, f"expected no 'full' with 3 viewers; {len(full)} of {len(seen)} joins got it, from {full[:1]} s"


kit.main(body)
