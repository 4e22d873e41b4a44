#!/usr/bin/env python3
"""A student reloads in a past lecture while its recorder restarts, and gets the live one. They later reload in that.

CONTROL=1 leaves the recorder up, and the student presses "Live".
"""
import time

from rig import CONTROL, Browser, Campus, Sender, address, dns, main


def body(folder):
    campus = Campus(folder, ingest=1, recorder=1)
    past = campus.book("physics", record="yes")
    sender = Sender(campus, "first", address(past, "srt"), "red")
    student = Browser(campus, "second", f"https://{dns('relay-1')}/#ticket={campus.link('physics', 'ann')}")
    student("tab.untilLength(25)")
    sender.stop()
    campus.output("lecture", "end", past["id"])
    student("tab.page.waitForSelector('#recordings button', {visible: true}).then((button) => button.click())")
    student("tab.untilAt(2)")
    Sender(campus, "first", address(campus.book("physics"), "srt"), "blue")
    if not CONTROL:
        campus.hosts["recorder-1"].stop()
    student("tab.page.reload().then(() => 0)")
    if CONTROL:
        student("tab.untilState('replay').then(() => tab.goLive())")
    student("tab.watch(90)")
    if not CONTROL:
        campus.hosts["recorder-1"].start()
    time.sleep(10)
    before = student.state()
    student("tab.page.reload().then(() => 0)")
    time.sleep(8)
    after = student.state()
    return after == before, f"expected a reload to leave the page at '{before}'; it is at '{after}'"


main(body)
