"""A lecture that is blue with a low tone in public, and red with a high tone in private, and a reader of disks."""
import array
import contextlib
import ctypes
import importlib
import io
import itertools
import math
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "annals"))
rig = importlib.import_module("rig")
kit, student = rig.kit, rig.student
OPUS = ctypes.CDLL("libopus.so.0")
OPUS.opus_decoder_create.restype = ctypes.c_void_p
LOW, HIGH = 450, 3000


def is_high(packet):
    decoder, samples = ctypes.c_void_p(OPUS.opus_decoder_create(8000, 1, None)), (ctypes.c_float * 160)()
    for _ in range(3):  # so that each packet is judged alone
        OPUS.opus_decode_float(decoder, packet, len(packet), samples, 160, 0)
    OPUS.opus_decoder_destroy(decoder)
    return 110 <= sum(one * other < 0 for one, other in itertools.pairwise(samples[:])) <= 130


def entries(path):
    """A torn one too."""
    data, at = path.read_bytes(), 20
    while at + rig.HEAD.size <= len(data):
        _, kind, size, *_ = rig.HEAD.unpack_from(data, at)
        at += rig.HEAD.size + size
        yield kind, data[at - size:at]


class Lecture:
    def __init__(self, campus, record="yes"):
        self.campus, self.booking = campus, campus.book("physics", record=record)
        self.spans, self.visits, self.said = [] if record == "yes" else [[0, math.inf]], [], []
        for work in self.present, self.witness:
            threading.Thread(target=work, daemon=True).start()
        campus.until_live(self.booking)

    def is_private(self, at, delay=0):
        return any(start + delay < at < end for start, end in self.spans)

    def present(self):
        heard, microphone = os.pipe()
        command = ("ffmpeg -v error -probesize 32 -f rawvideo -pix_fmt rgb24 -s 16x9 -framerate 30 -i - -probesize 32 "
                   f"-f s16le -ar 48000 -i pipe:{heard} -c:a aac -vf scale=256:144:flags=neighbor -c:v libx264 "
                   "-threads 1 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 15 -f mpegts")
        sender = subprocess.Popen([*command.split(), self.booking["keys"]["presenter_urls"][0]], bufsize=0,
                                  stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, pass_fds=[heard])
        tones = [array.array("h", (int(8000 * math.sin(n * hertz * math.tau / 48000)) for n in range(1600))).tobytes()
                 for hertz in (LOW, HIGH)]
        start = time.time()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                time.sleep(max(0, start + number / 30 - time.time()))
                is_private = self.is_private(start + number / 30)
                sender.stdin.write(b"".join(bytes([255 * (number >> bit & 1)]) * 3 for bit in range(16)) * 2
                                   + (b"\xff\0\0" if is_private else b"\0\0\xff") * 112)
                os.write(microphone, tones[is_private])

    def witness(self):
        for relay in itertools.cycle(self.campus.roles["relay"]):
            self.visits.append(student.Student(self.campus, relay, self.booking["ticket"], "physics"))
            self.visits[-1].watch(600)
            time.sleep(0.5)

    def off(self):
        self.campus.switch(self.booking, "no")
        self.spans.append([time.time() + 0.1, math.inf])

    def on(self):
        self.spans[-1][1] = time.time()
        time.sleep(0.1)
        self.campus.switch(self.booking, "yes")

    def say(self):
        self.said.append(f"{'private' if self.is_private(time.time()) else 'public'}-line-{len(self.said)}.")
        self.campus.say(self.booking, self.said[-1])

    def private_frames(self):
        return {each[1] for visit in self.visits for each in visit.frames if self.is_private(each[0], 1.5)}

    def on_disk(self, recorder):
        """Of each kind, how many are private and how many there are."""
        frames, sound, keys, lines = set(), [], set(), set()
        for path in self.campus.hosts[recorder].disk.rglob("*"):
            with contextlib.suppress(OSError):
                if path.name != "ballast":
                    lines.update(re.findall(rb"(?:private|public)-line-\d+\.", path.read_bytes()))
                for kind, body in entries(path) if path.suffix == ".hfa" else ():
                    if kind == 2:
                        sound.append(body)
                    elif kind == 1:
                        frames.add(int.from_bytes(body[:8], "little"))
                        with contextlib.suppress(IndexError):
                            if student.read(student.FRAME, rest := io.BytesIO(body))["kind"] >= 3:
                                keys.add(rest.read())
        viewer = student.Student(*[None] * 4)
        viewer.film = [[key if key[:2] == b"\x12\0" else b"\x12\0" + key] for key in keys]
        colours = viewer.colours()
        return {"frames": (len(frames & self.private_frames()), len(frames)),
                "keys": (colours.count("red"), len(colours)), "sound": (sum(map(is_high, sound)), len(sound)),
                "captions": (sum(b"private" in line for line in lines), len(lines))}

    def served(self, recorder):
        campus, colours, text = self.campus, [], b""
        for copy in campus.recordings(recorder, self.booking["ticket"]):
            colours += [colour for _, colour in campus.play_copy(recorder, copy)]
            text += campus.fetch(recorder, copy["url"] + "captions.vtt")[1]
        return {"served pictures": (colours.count("red"), len(colours)),
                "served captions": (text.count(b"private-line"), text.count(b"-line-"))}

    def finish(self):
        """Gives the verdict on the first recorder."""
        self.campus.finish(self.booking)
        found = self.on_disk("recorder-1") | self.served("recorder-1")
        assert found["frames"][1] and self.private_frames(), "nothing was recorded, or nothing private was shown"
        for name in self.campus.roles["recorder"]:
            print(name, "has", self.campus.note_of(name, self.booking).get("pauses"), "for", self.spans)
        print(self.campus.command("recording", "list")[1], "; status exits", self.campus.command("status")[0])
        return not any(private for private, _ in found.values()), "expected nothing private; got " + ", ".join(
            f"{private} of {total} {kind}" for kind, (private, total) in found.items())
