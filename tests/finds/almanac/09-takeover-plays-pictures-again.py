#!/usr/bin/env python3
"""Twelve lectures with two outputs each lose their leader's host. The control loses the standby's."""
import itertools
import time

import sites
from sites import CONTROL, main


def body(folder):
    site, steps = sites.Campus(folder, recorder=0), []
    for count in range(12):
        lecture = site.book(f"s{count}")
        first, second = ([url for url in lecture["keys"][kind] if url.startswith("srt:")]
                         for kind in ("presenter_urls", "backup_urls"))
        presenter = sites.present(site, first[:1] + second[1:], 1)
        site.until_live(lecture)
        student = site.seat("relay-1", lecture["ticket"], lecture["stream"], 40)
        time.sleep(7)
        encoders = site.api(f"/lectures/{lecture['id']}")["encoders"]
        host = next(site.hosts[f"agent-{each['agent']}"] for each in encoders if (each["state"] == "leads") != CONTROL)
        host.kill()
        time.sleep(2)
        steps.append(min(b[1] - a[1] for a, b in itertools.pairwise(sites.pictures_of(student)[-120:])))
        host.start()
        site.api(f"/lectures/{lecture['id']}/end", "")
        presenter.kill()
        time.sleep(3)
    return min(steps) > -3, f"expected no takeover to go back by 3 pictures; their least steps were {steps}"


main(body)
