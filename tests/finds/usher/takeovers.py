#!/usr/bin/env python3
"""takeovers.py HOLDFAST HOW [rtmp] [soon]: the standby's host has a fault, and the leader's is lost just after it.

HOW is restart, slow_start, pause, stutter, cut or calm. Each is done eight times, for lengths from 0.3 to 2.5 s.
"""
import itertools
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../almanac"))
import sites  # noqa: E402


def strike(site, host, how, seconds):
    if how == "restart":
        host.kill()
        time.sleep(seconds)
        host.start()
        time.sleep(1)
    elif how == "slow_start":
        host.kill()
        time.sleep(1)
        host.start()
        time.sleep(0.15 + seconds / 4)
        strike(site, host, "pause", 1.8)
    elif how == "cut":
        with site.cut(host.name):
            time.sleep(seconds)
    elif how in ("pause", "stutter"):
        for _ in range(1 if how == "pause" else 3):
            host.signal(signal.SIGSTOP)
            time.sleep(seconds / (1 if how == "pause" else 2))
            host.signal(signal.SIGCONT)
            time.sleep(0.1)


def judge(folder, how):
    site, times, states = sites.Campus(folder, recorder=0), [], []
    lecture = site.book("physics")
    first, second = ([url for url in lecture["keys"][kind] if url.startswith("rtmp:" if "rtmp" in sys.argv else "srt:")]
                     for kind in ("presenter_urls", "backup_urls"))
    sites.present(site, first[:1] + second[1:], 1)
    site.until_live(lecture)
    student = site.seat("relay-1", lecture["ticket"], "physics")

    def encoders():
        return sorted(site.api(f"/lectures/{lecture['id']}")["encoders"], key=lambda each: each["state"] == "leads")

    for seconds in (0.3, 0.6, 0.9, 1.2, 1.5, 1.8, 2.2, 2.5):
        time.sleep(4)
        standby, leader = (site.hosts[f"agent-{each['agent']}"] for each in encoders())
        strike(site, standby, how, seconds)
        time.sleep(0.4 if "soon" in sys.argv else 1.5)
        states.append(encoders()[0]["state"])
        leader.kill()
        times.append(time.time())
        time.sleep(1.5)
        leader.start()
    pairs = list(itertools.pairwise(sites.pictures_of(student)))
    least = [min([1] + [b[1] - a[1] for a, b in pairs if at - 0.2 < b[0] < at + 2.5]) for at in times]
    print("the standby's states:", states)
    return min(least) > -10, f"expected no takeover to go back by 10 pictures; their least steps were {least}"


if __name__ == "__main__":
    sites.main(lambda folder: judge(folder, sys.argv[2]))
