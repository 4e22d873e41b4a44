#!/usr/bin/env python3
"""A hall's encoder calls an RTMP server. After `lecture end` that ends its stream, and later has a new one.

CONTROL=1 runs `lecture end` not at all, and lets the lecture end by itself.
With a second argument "srt" the server is an SRT listener, whose program is killed.
"""
import subprocess
import sys
import time

from kit import CONTROL, PASSPHRASE, Hall, comes_true, dns, main, until

IS_SRT = sys.argv[2:] == ["srt"]


def body(folder):
    hall = Hall(folder, {"encoder": "ends_after_s = 10"}, encoder=1, relay=1, later=["encoder-1"])
    url = f"srt://{dns('clients')}:9100" if IS_SRT else f"rtmp://{dns('clients')}:9100/live/hall"
    hall.edit(f'input = "srt://0.0.0.0:9000"\ninput_passphrase = "{PASSPHRASE}"', f'input = "{url}"')

    def present():
        return subprocess.Popen(
            ("ffmpeg -v quiet -re -f lavfi -i testsrc2=s=256x144 -re -f lavfi -i sine -c:v libx264 -tune zerolatency "
             "-g 15 -c:a aac -f " + (f"mpegts {url}?mode=listener" if IS_SRT else f"flv -listen 1 {url}")).split(),
            stdin=subprocess.DEVNULL)

    def has_begun():
        return "has begun" in hall.output("lecture", "list")
    first = present()
    time.sleep(1)
    hall.hosts["encoder-1"].start()
    until("the first lecture", has_begun)
    time.sleep(2)
    if not CONTROL:
        hall.output("lecture", "end")
    time.sleep(2)
    first.kill() if IS_SRT else first.terminate()
    first.wait()
    time.sleep(15)
    assert not has_begun()
    present()
    began = comes_true(has_begun, 25)
    log = hall.hosts["encoder-1"].log()
    print(log[-1500:])
    assert log.count("is connected") > 1
    return began, f"expected the new stream to begin the next lecture; came: {hall.output('lecture', 'list')}"


main(body)
