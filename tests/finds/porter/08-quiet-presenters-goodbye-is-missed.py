#!/usr/bin/env python3
"""After `lecture end`, a presenter with no sound hangs up on a still screen. The next one calls from the same desk.

CONTROL=1 hangs up while the screen moves.
"""
import subprocess
import time

from stayers import CONTROL, Hall, Sender, judge, kit, main, until


def body(folder):
    hall = Hall(folder, encoder=1)
    passing_on = "ffmpeg -v quiet -probesize 32 -f data -i - -map 0 -c copy -flush_packets 1 -f data"
    call = subprocess.Popen([*kit.on("first"), *passing_on.split(), hall.url], stdin=subprocess.PIPE)
    screen = subprocess.Popen(("ffmpeg -nostdin -v quiet -re -f lavfi -i testsrc=s=256x144:r=30 -pix_fmt yuv420p "
                               "-c:v libx264 -tune zerolatency -g 15 -f mpegts -").split(), stdout=call.stdin)
    until("the lecture", lambda: "has begun" in hall.output("lecture", "list"))
    time.sleep(3)
    hall.output("lecture", "end")
    time.sleep(3)
    screen.terminate()
    screen.wait()
    time.sleep(0 if CONTROL else 8)
    assert call.poll() is None and "has dropped" not in hall.hosts["encoder-1"].log()
    call.stdin.close()
    assert call.wait() == 0
    time.sleep(3)
    Sender(hall, "first", hall.url, "red")
    return judge(hall, "red")


main(body)
