#!/usr/bin/env python3
"""overrun.py HOLDFAST [fault=deaf|agents|restart|empty] [old=PROGRAM]

A lecture is made longer just before its end. If that is confirmed, its class must see it go on.
"""
import contextlib
import time

from campus import OPTIONS, Campus, hall, iso, main, seen, sleep_until, spans, urls


def body(folder):
    site, fault = Campus(folder, recorder=1), OPTIONS.get("fault")
    if "old" in OPTIONS:
        site.upgrade("agent-1", "agent-2")
    end, pool = int(time.time()) + 25, [site.hosts[name] for name in site.roles["agent"]]
    lecture = site.book_at("law", end - 100, until=iso(end), record="yes")
    hall(site, urls(lecture, "srt:"))
    site.until_live(lecture)
    student, leader = site.seat("relay-3", lecture["ticket"], "law"), site.leader(lecture)
    sleep_until(end - 12)
    with site.cut(leader.name, ["control-1"]) if fault == "deaf" else contextlib.nullcontext():
        for host in pool if fault == "agents" else []:
            host.process.kill()  # and not its encoder
        answer = site.ask("control-1", "/lectures", lecture["fields"] | {"until": iso(end + 900)}, site.tokens, 15)
        if fault in ("restart", "empty"):
            for host in [site.hosts["control-1"], *pool]:
                host.kill()
            if fault == "empty":
                leader.wipe()
            for host in pool:
                host.start()
        sleep_until(end + 12)
    live = seen(student)
    return answer["status"] != 200 or live[-1] > end + 8, (
        f"expected it to go on if confirmed; it gave {answer['status']} {answer.get('text', '')},"
        f" and was shown {spans(live, end)}")


main(body)
