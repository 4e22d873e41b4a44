#!/usr/bin/env python3
"""A campus lecture's recording has played out, and its `input` is changed to the next, up to seven times.

The agent of the `standby` or the `leader` acts on it a moment late. More arguments are those delays in seconds.
CONTROL=1 leaves them out.
"""
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../almanac"))
import sites  # noqa: E402


def record(folder, shade, seconds):
    picture = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
               f"format=yuv420p,pad=256:144:color=0x{f'{32 * shade + 16:02x}' * 3}")
    subprocess.check_call([*"ffmpeg -v error -f lavfi -i".split(), picture, *"-f lavfi -i sine=r=48000 -t".split(),
                           str(seconds), *"-preset ultrafast -g 15".split(), talk := folder / f"talk-{shade}.mp4"])
    return str(talk)


def body(folder):
    delays = [0 if sites.CONTROL else float(each) for each in sys.argv[3:] or "0.2 0.3 0.4 0.5 0.6 0.8 1.5".split()]
    is_leader = sys.argv[2:3] == ["leader"]
    talks = [record(folder, shade, 3) for shade in range(len(delays) + 1)]
    site = sites.Campus(folder, recorder=0)
    lecture = site.book("physics", input=talks[0])
    site.until_live(lecture)
    visit = site.seat("relay-3", lecture["ticket"], "physics")
    time.sleep(7)
    for talk, delay in zip(talks[1:], delays):
        encoders = site.api(f"/lectures/{lecture['id']}")["encoders"]
        late = site.hosts[next(f"agent-{each['agent']}" for each in encoders
                               if (each["state"] == "leads") == is_leader)].process
        late.send_signal(signal.SIGSTOP)
        threading.Timer(delay, late.send_signal, [signal.SIGCONT]).start()
        site.api("/lectures", lecture["fields"] | {"input": talk})
        time.sleep(9)
    shades = {shade for *_, shade in sites.pictures_of(visit)}
    assert 0 in shades, "the student saw nothing"
    unplayed = [delay for shade, delay in enumerate(delays, 1) if shade not in shades]
    return not unplayed, f"expected each confirmed recording; of the delays {delays}, nothing was played at {unplayed}"


sites.main(body)
