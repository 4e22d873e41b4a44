#!/usr/bin/env python3
"""A hall loses every disk after its second lecture, and gets last night's backup of its first recording back.

A link that was made for the second lecture alone is then tried on a new class. CONTROL=1 restores nothing, and gives
one lecture more, so that the new class has the same id.
"""
import shutil
import signal
import time

from kit import upkeep as kit


def start(hall):
    hall.relays = {number: hall.serve(f"relay-{number}", "--id", number) for number in (1, 2)}
    hall.encoder = hall.serve("encoder", "--input", kit.PICTURE)


def give(hall):
    lecture = hall.lecture()
    hall.grow(1, lecture, 3)
    return lecture


def end(hall, lecture):
    hall.do("lecture", "end")
    kit.until("its end", (hall.disk(1) / lecture / "ended").exists)


def play(hall):
    state, backup = hall.folder / "state", hall.folder / "backup"
    hall.open()
    kit.stop(hall.encoder)
    for each in hall.relays.values():
        kit.stop(each)
    hall.config.write_text(hall.config.read_text().replace("[fleet]\n", f'[fleet]\nstate_dir = "{state}"\n'))
    start(hall)
    hall.recorder(1)
    first = give(hall)
    end(hall, first)
    shutil.copytree(hall.disk(1) / first, backup, ignore=shutil.ignore_patterns("copy-*"))
    old = hall.ticket("--lecture", "next", "--valid", "7d")
    hall.do("lecture", "start")
    second = give(hall)
    end(hall, second)
    before = kit.fetch(f"http://127.0.0.1:4431/join?ticket={old}")[0]
    assert before == 410, before
    for each in (hall.encoder, *hall.relays.values(), hall.recorders[1]):
        kit.stop(each, signal.SIGKILL)
    time.sleep(35)  # links allow for clocks that are 30 s off
    for folder in (state, hall.disk(1)):
        shutil.rmtree(folder)
    if not kit.CONTROL:
        shutil.copytree(backup, hall.disk(1) / first)
    hall.recorder(1)
    start(hall)
    time.sleep(5)
    if kit.CONTROL:
        end(hall, give(hall))
        hall.do("lecture", "start")
    new = give(hall)
    live = kit.fetch(f"http://127.0.0.1:4431/join?ticket={old}")[0]
    end(hall, new)
    time.sleep(5)
    played = hall.whole(1, old, new)
    return live != 200 and not played, (
        f"expected the link for the old lecture {second} to stay refused; for the new {new} /join gives {live}, "
        f"and the link plays {played} s of its recording")


kit.main(kit.Hall, play)
