#!/usr/bin/env python3
"""Give `old=PROGRAM`, of 0.7.0. A lecture opens, every host is upgraded, and its presenter shares ten minutes early.
In the control the lecture opens after the upgrade. With `but=ROLE` that role's hosts stay old."""
import time

from campus import CONTROL, OPTIONS, Campus, browser, hall, main, urls


def body(folder):
    site = Campus(folder, recorder=1)
    if CONTROL:
        site.upgrade(*site.names)
    lecture = site.book_at("law", int(time.time()) + 600, record="yes")
    check = hall(site, urls(lecture, "srt:")[:1])  # a sound check, which starts its encoders
    site.until_ready(lecture)
    check.terminate()
    if not CONTROL:
        site.upgrade(*(name for name in site.names if name.split("-")[0] != OPTIONS.get("but")))
    page = browser(site, lecture["keys"]["presenter_page"], "#c03020")
    page("tab.press('share')")
    student = site.seat("relay-3", lecture["ticket"], "law")
    time.sleep(20)
    state, words = page("tab.look()")["state"], page("tab.page.evaluate('document.body.innerText')")
    red = student.colours().count("red")
    print(" ".join(words.split())[:400])
    return not (red and state == "early"), (
        f"expected the page to say what is so; its state is {state}, and a student saw {red} pictures of its screen")


main(body)
