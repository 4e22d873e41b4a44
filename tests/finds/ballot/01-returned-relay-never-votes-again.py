#!/usr/bin/env python3
"""On a campus of two relays, one reboots and is back. Later the other is lost."""
import time

from ballot import campus, joins, kit, longest_wait


def body(folder):
    site, lecture = campus(folder)
    link = lecture["ticket"], "maths"
    joins(site, ["relay-1", "relay-2"], 5, *link)
    if not kit.CONTROL:
        site.hosts["relay-1"].stop()
        time.sleep(12)
        site.hosts["relay-1"].start()
    joins(site, ["relay-1", "relay-2"], 8, *link)
    time.sleep(30)
    print(site.output("status", "--wait", "30"))
    print(site.api(f"/lectures/{lecture['id']}"))
    site.hosts["relay-2"].kill()
    seen = joins(site, ["relay-1"], 20, *link)
    wait = longest_wait(seen)
    return wait < 4.5, f"expected joins to go on with one relay of two lost; nobody got in for {wait:.1f} s"


kit.main(body)
