#!/usr/bin/env python3
"""The only recorder is away for 45 s, and recording is turned on meanwhile.

With `opening`, the lecture is booked and begins then. With `again`, recording had been on before.
"""
import time

from rig import CONTROL, Campus, main, option


def body(folder):
    campus = Campus(folder, recorder=1)
    recorder = campus.hosts["recorder-1"]
    if not option("opening"):
        lecture = campus.begin(record="yes" if CONTROL or option("again") else "no")
        time.sleep(10)
        campus.switch(lecture, "yes" if CONTROL else "no")
        time.sleep(2)
    recorder.kill()
    if option("opening"):
        lecture = campus.begin(record="yes")
    watcher = campus.seat("relay-1", lecture["ticket"], "physics")
    time.sleep(3)
    campus.switch(lecture, "yes")
    time.sleep(8)
    first = time.time()
    time.sleep(35)
    last = time.time()
    recorder.start()
    time.sleep(15)
    campus.finish(lecture)
    held = campus.archive("recorder-1", lecture)
    seen = {each[1] for each in watcher.frames if first < each[0] < last and each[2] < 3}
    kept, sound = seen & set(held["frames"]), sum(first < date < last for date in held["sound"]) / 50
    print(campus.command("recording", "list")[1])
    numbers = set(campus.served("recorder-1", lecture)["numbers"])
    played = sum(max(numbers) - 30 * 48 < each < max(numbers) - 30 * 18 for each in numbers)
    return kept == seen and sound > 34.5 and played > 800, (
        f"expected all {len(seen)} frames that a student got in 35 s of the absence, and its sound; "
        f"the archive has {len(kept)} and {sound:.1f} s, and the copy plays {played} of 900 pictures")


main(body)
