#!/usr/bin/env python3
"""lengths.py HOLDFAST SEED two: pauses and brief faults, also at the end. Both copies must come out alike."""
import random
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../sexton"))
from pauses import Run, main, read_archive, read_copy  # noqa: E402


def fault(run, dice, during):
    host, relays = dice.choice(run.site.roles["recorder"]), run.site.roles["relay"]
    kind = dice.choice(["none", "relays", "control", "kill", "stop"])
    before, after = dice.choice([0, 0.1, 0.4, 1]), dice.choice([0.5, 3, 6, 14])
    print(host, kind, before, after)
    if kind in ("relays", "control"):
        with run.site.cut(host, relays if kind == "relays" else ["control-1"]):
            time.sleep(before), during(), time.sleep(after)
        return
    recorder = run.site.hosts[host]
    {"kill": recorder.kill, "stop": lambda: recorder.signal(signal.SIGSTOP), "none": int}[kind]()
    time.sleep(before), during(), time.sleep(after)
    {"kill": recorder.start, "stop": lambda: recorder.signal(signal.SIGCONT), "none": int}[kind]()


def body(folder):
    run, dice = Run(folder), random.Random(int(sys.argv[2]))
    for number in range(3):
        run.say(f"Line {number}")
        fault(run, dice, lambda: run.off(0))
        time.sleep(dice.uniform(1, 9))
        fault(run, dice, lambda: run.on(0))
        time.sleep(8)
    run.say("The end")
    fault(run, dice, run.end)
    time.sleep(40)
    site, came = run.site, []
    for host in site.roles["recorder"]:
        listed = site.recordings(host, run.ticket)[0]
        lines = site.fetch(host, listed["url"] + "index.m3u8")[1].decode().splitlines()
        archive, copy = read_archive(site.hosts[host].disk / host / run.id), read_copy(site, host, listed)
        came.append({"seconds": listed["seconds"], "frames": len(archive["frames"]), "sounds": len(archive["sound"]),
                     "playlist": round(sum(float(each[8:].strip(",")) for each in lines if "#EXTINF" in each), 2),
                     "pictures": len(copy["pictures"]), "private": run.private_frames(host),
                     "captions": site.fetch(host, listed["url"] + "captions.vtt")[1].decode()})
        print(host, "made", site.hosts[host].log().count("copy begun"), "copies")
    return came[0] == came[1] and not came[0]["private"], f"expected two alike; came {came}, called {run.state()}"


main(body)
