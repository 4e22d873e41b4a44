#!/usr/bin/env python3
"""A lone recorder's syncs take 7 s as two lectures begin. The second's recording is turned off, and on again.

CONTROL=1 leaves the disk quick. `mild` makes a sync take 3 s.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
from sites import CONTROL, Campus, comes_true, main, pictures_of, present, read_copy, until  # noqa: E402

SYNC = 3 if "mild" in sys.argv[2:] else 7


def body(folder):
    site = Campus(folder, recorder=1)
    first, second = site.book("law", record="no"), site.book("physics", record="no")
    for booking in (first, second):
        present(site, booking["keys"]["presenter_urls"][:1], 1)
        site.until_live(booking)
    student, recorder = site.seat("relay-3", second["ticket"], "physics"), site.hosts["recorder-1"]
    shelf, start = recorder.disk / "recorder-1", time.time()

    def switch(booking, record):
        site.api("/lectures", booking["fields"] | {"record": record})
        print(f"{time.time() - start:5.1f} s: {booking['stream']}, record={record}")

    recorder.sync_takes(0 if CONTROL else SYNC)
    for booking, seconds in ((first, 4 * SYNC - 4), (second, 2)):
        switch(booking, "yes")
        until("a folder", (shelf / booking["id"]).exists)
        time.sleep(seconds)
    switch(second, "no")
    time.sleep(2)
    # The pause ends as the recorder comes to that lecture, or a little after.
    comes_true(lambda: second["id"] in (shelf / "ledger").read_text(), 40)
    switch(second, "yes")
    began = time.time()
    time.sleep(4 * SYNC)
    recorder.sync_takes(0)
    time.sleep(20)
    ended = time.time()
    site.output("lecture", "end", second["id"])
    time.sleep(20)
    listed = site.recordings("recorder-1", second["ticket"])
    played = {number for number, _ in read_copy(site, "recorder-1", listed[0])["pictures"]} if listed else set()
    seen = [(at - began, number) for at, number, _ in pictures_of(student) if began + 6.5 < at < ended - 0.5]
    lost = [round(at, 1) for at, number in seen if played.isdisjoint(range(number - 9, number + 10))]
    state = next(line.split()[1] for line in site.command("recording", "list")[1].splitlines() if second["id"] in line)
    return not lost, (f"expected the {len(seen)} pictures from 6.5 s after the switch; the copy lacks {len(lost)}, "
                      f"from and to {lost[:1] + lost[-1:]} s, and is called {state}")


main(body)
