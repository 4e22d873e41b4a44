"""A campus with two recorders, and a presenter whose every picture shows its number."""

import re
import subprocess
from pathlib import Path

import kit

room_rig, until = kit.room_rig, kit.rig.until
HALF = room_rig.WIDTH * room_rig.HEIGHT // 2


def seconds_in(film):
    """When each of its pictures was made."""
    video = subprocess.run(["ffmpeg", "-v", "fatal", "-i", film, "-vsync", "passthrough", "-s", "128x64", "-pix_fmt",
                            "gray", "-f", "rawvideo", "-"], capture_output=True).stdout
    return [room_rig.number_in(video[at:at + HALF]) / room_rig.FPS for at in range(HALF, len(video), 2 * HALF)]


def spans(seconds):
    found = []
    for each in sorted(set(seconds)):
        if found and each - found[-1][1] < 0.55:
            found[-1][1] = each
        else:
            found.append([each, each])
    return found


class Campus(room_rig.RoomRig):
    def setUp(self):
        super().setUp()
        self.ports[2] = (kit.rig.free_port(), kit.rig.free_port())
        self.serve_recorder(2)
        self.until_hosts(self.AGENTS + 7)

    def begin(self):
        keys, [clip] = self.add_room("Hall"), self.make_clips(1, 0, 240)
        self.lecture, self.link = self.book("law", -60, 3600, "--room", "Hall", "--record")
        self.send(kit.time.time(), [(clip, [room_rig.SrtOutput(keys["presenter_urls"][0])], lambda _: 0)])

    def do(self, *words):
        done = subprocess.run([kit.rig.HOLDFAST, *map(str, words), "--config", self.config], capture_output=True,
                              text=True)
        print("$", *words, "->", done.returncode, (done.stdout + done.stderr).strip(), flush=True)
        return done.stdout

    def listed(self, number):
        return next(iter(self.recordings(number, self.link)), {"seconds": 0})

    def until_long(self, seconds, numbers=(1, 2)):
        until(f"{seconds} s", lambda: all(self.listed(each)["seconds"] >= seconds for each in numbers))

    def until_ready(self):
        until("both copies", lambda: " ready " in self.holdfast("recording", "list"))

    def coders(self, number):
        tasks = Path(f"/proc/{self.recorders[number].pid}/task")
        return [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]

    def file(self, number, name):
        return room_rig.fetch(self.site(number) + self.listed(number).get("url", "/") + name)[1].decode()

    def played(self, number):
        folder = self.site(number) + self.listed(number).get("url", "/")
        names = re.findall(r"[\w-]+\.m(?:p4|4s)", room_rig.fetch(folder + "index.m3u8")[1].decode())
        files = [room_rig.fetch(folder + name) for name in names]
        (self.folder / "film.mp4").write_bytes(b"".join(body for status, body, _ in files if status == 200))
        return seconds_in(self.folder / "film.mp4")

    def exported(self, *folders):
        film = self.folder / "export.mp4"
        for each in self.folder.glob("export.*"):
            each.unlink()
        subprocess.run([kit.rig.HOLDFAST, "export", *folders, "-o", film], capture_output=True)
        return seconds_in(film)
