#!/usr/bin/env python3
"""start_now.py HOLDFAST [fault=leader|control|ingest]

The hall has the last class and calls early. The next presenter shares a screen, and presses Start now.
"""
import time

from campus import OPTIONS, Campus, browser, hall, main, urls


def body(folder):
    site, fault = Campus(folder, recorder=0), OPTIONS.get("fault")
    lecture = site.book_at("law", int(time.time()) + 600)
    page = browser(site, lecture["keys"]["presenter_page"], "#c03020")
    page("tab.press('share').then(() => tab.untilState('early'))")
    hall(site, urls(lecture, "srt:"))
    student = site.seat("relay-3", lecture["ticket"], "law")
    time.sleep(4)
    early = len(student.film)
    page("tab.press('start').then(() => tab.untilState('live'))")
    if fault:
        (site.leader(lecture) if fault == "leader" else site.hosts[f"{fault}-1"]).kill()
    time.sleep(5)
    page("tab.page.close()")
    time.sleep(12)
    colours = student.colours()
    return not early and set(colours) == {"red"}, (
        f"expected only the page's red; {early} pictures came early,"
        f" and {colours.count('red')} of {len(colours)} are red")


main(body)
