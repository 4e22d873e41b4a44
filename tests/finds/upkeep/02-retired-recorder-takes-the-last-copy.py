#!/usr/bin/env python3
"""Two new recorders join. The two old ones are retired in turn, and each is stopped when the command says so.

FAULT=live does so in mid-lecture. CONTROL=1 leaves the last old recorder in service.
"""
import time

from kit import CONTROL, FAULT, PICTURE, Campus, main, stop, wait


def retire(campus, number):
    code, text = campus.run("host", "retire", f"recorder-{number}")
    if code == 0:
        stop(campus.recorders.pop(number))
    return f"exit {code}, '{text.splitlines()[-1]}'"


def play(campus):
    campus.open()
    campus.start_recorders((1, 2))
    if FAULT == "live":
        lecture = campus.book("physics", "--record", "--input", PICTURE)
        link, seconds = campus.ticket("--stream", "physics"), 60
        campus.grow(1, lecture, seconds)
    else:
        seconds = 5
        lecture, link = campus.record("physics", seconds)
    campus.start_recorders((3, 4))
    said = []
    for number in (1,) if CONTROL else (1, 2):
        said.append(retire(campus, number))
        time.sleep(0 if FAULT == "live" else 15)
    time.sleep(5)
    campus.do("lecture", "end", lecture)

    def longest():
        return max(campus.whole(number, link, lecture) for number in campus.recorders)

    is_right = wait(lambda: longest() >= seconds, 40)
    return is_right, (f"expected {seconds} s of recording at a recorder that runs; retire gave {said}, students get "
                      f"{longest()} s, the list gives {campus.run('recording', 'list')}, and status exits "
                      f"{campus.run('status')[0]}")


main(Campus, play)
