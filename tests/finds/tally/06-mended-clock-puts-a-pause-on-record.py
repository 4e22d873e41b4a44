#!/usr/bin/env python3
"""A recorder's clock is 25 s fast, and is mended. It is later down for a pause, and then serves what was private."""
import time

from rig import CONTROL, Campus, comes_true, main, set_clock


def body(folder):
    campus = Campus(folder, recorder=2)
    set_clock("recorder-1", 0 if CONTROL else 25)
    lecture = campus.book("physics", record="yes")
    start = time.time()
    campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    time.sleep(5)
    set_clock("recorder-1", 0)
    time.sleep(35)
    campus.hosts["recorder-1"].stop()
    campus.api("/lectures", lecture["fields"] | {"record": "no"})
    last = int((time.time() - start) * 30)  # no later picture had been made
    time.sleep(25)
    campus.hosts["recorder-1"].start()
    time.sleep(10)
    campus.output("lecture", "end", lecture["id"])
    comes_true(lambda: " ready " in campus.command("recording", "list")[1], 40)
    time.sleep(15)
    got = {}
    for host in campus.roles["recorder"]:
        numbers = [n for each in campus.recordings(host, lecture["ticket"]) for n, _ in campus.play_copy(host, each)]
        got[host] = (max(numbers, default=0), sum(n > last + 30 for n in numbers))
    return all(last - 120 < most and not private for most, private in got.values()), (
        f"expected each copy to end near picture {last}; got (last picture, private pictures) {got}")


main(body)
