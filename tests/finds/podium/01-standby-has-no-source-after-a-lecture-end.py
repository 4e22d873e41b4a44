#!/usr/bin/env python3
"""A hall's standby has an input of its own that is always on. After one `lecture end` it never takes over again.

CONTROL=1 leaves `lecture end` out. With a second argument "camera", the input is a camera in place of a still image.
"""
import subprocess
import sys
import time

from kit import CONTROL, Hall, dns, main, until


class HallWithSpare(Hall):
    def file_of(self, host):
        if host != "encoder-2":
            return super().file_of(host)
        green = "ffmpeg -v error -re -f lavfi -i color=green:s=256x144:r=30".split()
        if sys.argv[2:] == ["camera"]:
            source = f"tcp://{dns('clients')}:9100"
            subprocess.Popen([*green, *"-c:v libx264 -tune zerolatency -g 15 -f mpegts".split(), f"{source}?listen"],
                             stdin=subprocess.DEVNULL)
            time.sleep(2)
        else:
            source = self.folder / "back-soon.png"
            subprocess.run([*green, "-frames:v", "1", source], check=True, stdin=subprocess.DEVNULL)
        head, _, rest = super().file_of(host).read_text().partition("\n[encoder]\n")
        own = self.folder / "standby.toml"
        own.write_text(f'{head}\n[encoder]\ninput = "{source}"\n' + rest.split("\n", 2)[2])
        return own


def body(folder):
    hall = HallWithSpare(folder, later=["encoder-2", "encoder-1", "relay-1", "relay-2", "relay-3"])
    hall.edit('[relays.1]\ninput = "srt://0.0.0.0:9000"', "[relays.1]")  # the presenter calls encoder 1
    for host in hall.hosts.values():
        host.start()
    url = hall.url.replace("relay-1", "encoder-1")
    presenter = hall.present(url, colour="red")
    until("the lecture", lambda: "has begun" in hall.output("lecture", "list"))
    hall.output("status", "--wait", "40")
    time.sleep(3)
    if not CONTROL:
        hall.output("lecture", "end")
    presenter.terminate()
    presenter.wait()
    time.sleep(3)
    hall.present(url, colour="blue")
    until("the next lecture", lambda: "has begun" in hall.output("lecture", "list"))
    time.sleep(8)
    student = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: student.frames)
    code, status = hall.command("status", "--wait", "15")
    print(status)
    hall.hosts["encoder-1"].kill()
    time.sleep(8)
    before = len(student.frames)
    newcomer = hall.seat("relay-3", hall.ticket)
    time.sleep(10)
    frames = len(student.frames) - before
    return bool(frames and newcomer.frames), (
        f"expected the standby's picture once the leader is lost; 8 to 18 s later a student got {frames} frames and "
        f"a newcomer {len(newcomer.frames)}, and `status` had exited {code} before the loss")


main(body)
