#!/usr/bin/env python3
"""A new control host starts before the hosts that keep the catalogue's copies. It must not answer as if it had no
bookings. With `away=all` no other host is up, and in the control all are.
"""
import time

from campus import CONTROL, OPTIONS, Campus, iso, main


def body(folder):
    site, start = Campus(folder, recorder=1), int(time.time()) + 90000
    site.book_at("law", start, title="Contracts")
    time.sleep(3)
    control = site.hosts["control-1"]
    away = [host for host in site.hosts.values() if host is not control and not CONTROL
            and (OPTIONS.get("away") == "all" or list(host.disk.glob("*.catalogue/*")))]
    for host in [control, *away]:
        host.kill()
    control.wipe()
    control.start()
    time.sleep(8)
    listed = site.ask("control-1", "/lectures", None, site.tokens, 20)
    clash = site.ask("control-1", "/lectures", {"stream": "law", "from": iso(start + 600), "until": iso(start + 4000)},
                     site.tokens, 20)
    print("without", [host.name for host in away], "it lists", listed, "and a clashing booking gives", clash["status"])
    for host in away:
        host.start()
    time.sleep(8)
    print(site.command("lecture", "list"), "status gives", site.command("status")[0])
    return listed.get("lectures") != [] and clash["status"] != 200, "expected the booking or 503, and no second one"


main(body)
