#!/usr/bin/env python3
"""What a student's page says of a presenter's pause, through takeovers, and when others present after it."""
import time

from campus import Campus, browser, comes_true, hall, main, urls


def body(folder):
    site = Campus(folder, recorder=0)
    lecture = site.book("law")
    page = browser(site, lecture["keys"]["presenter_page"], "#c03020")
    page("tab.press('share').then(() => tab.untilState('live'))")
    student, results = browser(site, f"https://relay-1.example.edu/#ticket={lecture['ticket']}"), []

    def expect(what, is_paused, seconds=6):
        def state():
            return student("tab.look()").get("state")

        comes_true(lambda: (state() == "live") != is_paused, 15)
        states, end = [], time.time() + seconds
        while time.time() < end:
            if states[-1:] != [now := state()]:
                states.append(now)
            time.sleep(0.05)
        print(f"{what}: {states}")
        results.append("live" not in states if is_paused else states[-1] == "live")

    def bounce(hosts, what, is_paused):
        for host in hosts:
            host.kill()
        expect(f"{what} killed", is_paused, 4)
        for host in hosts:
            host.start()
        expect(f"{what} back", is_paused)

    expect("at first", False, 1)
    page("tab.press('pause')")
    expect("paused", True, 2)
    bounce([site.leader(lecture)], "leader", True)
    bounce([site.hosts["ingest-1"]], "ingest", True)
    bounce([site.hosts["relay-1"], site.hosts["relay-2"]], "relays", True)
    bounce([site.hosts[name] for name in site.roles["agent"]], "pool", True)
    page("tab.press('pause')")
    bounce([site.leader(lecture)], "resumed, and leader", False)
    page("tab.press('pause')")
    expect("paused again", True, 2)
    page("tab.page.close()")
    hall(site, urls(lecture, "srt:"))
    expect("a hall in its place", False)
    return all(results), "expected Live exactly while it is not paused"


main(body)
