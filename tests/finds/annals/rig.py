"""The kit of ../ledger, where each recorder and control host has a small disk that can be filled, copied and wiped."""

import contextlib
import importlib
import itertools
import json
import secrets
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "ledger"))
kit, student = importlib.import_module("kit"), importlib.import_module("student")
CONTROL, main, until, comes_true, iso = kit.CONTROL, kit.main, kit.until, kit.comes_true, kit.iso
HEAD, COPIES = struct.Struct("<BBIIQQQI"), itertools.count()


class Host(kit.Host):
    def __init__(self, site, name):
        super().__init__(site, name)
        if name.startswith(("recorder", "control")):
            subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", self.disk])

    def launch(self, *command):
        return super().launch("unshare", "--uts", "sh", "-c", f'hostname {self.name}; exec "$@"', "sh", *command)

    def fill(self):
        subprocess.run(["dd", "if=/dev/zero", f"of={self.disk}/ballast", "bs=1M"], capture_output=True)

    def free(self):
        (self.disk / "ballast").unlink()

    def snapshot(self):
        """Of a host that runs."""
        copy = self.site.folder / f"snapshot-{next(COPIES)}"
        self.signal(signal.SIGSTOP)
        subprocess.call(["cp", "-a", self.disk, copy])
        self.signal(signal.SIGCONT)
        return copy

    def wipe(self, snapshot=None):
        subprocess.check_call(["find", self.disk, "-mindepth", "1", "-delete"])
        if snapshot:
            subprocess.check_call(["cp", "-a", f"{snapshot}/.", self.disk])


kit.Host = Host


class Campus(kit.Campus):
    def __init__(self, folder, settings=None, recorder=2, ingest=1, **options):
        counts = {"control": 1, "agent": 2, "relay": 3, "ingest": ingest, "recorder": recorder}
        kit.Site.__init__(self, folder, counts, lambda name: f"--{kit.role_of(name)}={kit.dns(name)}",
                          {"agent": "max_leaders = 16\nthreads = 1"} | (settings or {}), **options)
        self.tokens = {"Authorization": f"Bearer {self.config['fleet']['admin_token']}",
                       "X-Holdfast-Command": self.config["control"]["token"]}
        self.output("status", "--wait", "60")

    def begin(self, stream="physics", **fields):
        lecture = self.book(stream, **fields)
        first, second = ([url for url in lecture["keys"].get(kind, []) if url.startswith("srt:")]
                         for kind in ("presenter_urls", "backup_urls"))
        lecture["presenter"] = self.present(*first[:1], *second[1:], redials=True)
        self.until_live(lecture)
        return lecture

    def switch(self, lecture, record):
        self.api("/lectures", lecture["fields"] | {"record": record})

    def say(self, lecture, text):
        headers = {"Authorization": f"Bearer {lecture['keys']['caption_token']}",
                   "Idempotency-Key": secrets.token_hex(8)}
        until(text, lambda: self.ask("relay-1", "/captions", text, headers)["status"] == 200, 20)

    def finish(self, lecture):
        self.api(f"/lectures/{lecture['id']}/end", "")
        time.sleep(12)
        comes_true(lambda: " ready " in self.command("recording", "list")[1], 40)

    def place(self, recorder, lecture):
        return self.hosts[recorder].disk / recorder / lecture["id"]

    def note_of(self, recorder, lecture):
        with contextlib.suppress(OSError):
            return json.loads((self.place(recorder, lecture) / "recording.json").read_text())[0]

    def archive(self, recorder, lecture):
        """By docs/archive.md: the checksums of frames, the dates of sound, and the captions."""
        frames, sound, captions = set(), {}, set()
        for path in self.place(recorder, lecture).glob("*.hfa"):
            data, at = path.read_bytes(), 20
            while at + HEAD.size <= len(data):
                _, kind, size, epoch, captured, date, check, _ = HEAD.unpack_from(data, at)
                body, at = data[at + HEAD.size:at + HEAD.size + size], at + HEAD.size + size
                if student.XXH3(body, len(body), int(lecture["id"], 16)) != check:
                    break
                if kind == 1:
                    frames.add(int.from_bytes(body[:8], "little"))
                elif kind == 2:
                    sound[epoch, captured] = date / 1e6
                elif kind == 3:
                    captions.add(body[8:].decode())
        return {"frames": sorted(frames), "sound": sorted(sound.values()), "captions": sorted(captions)}

    def served(self, recorder, lecture):
        """What a student gets there: the numbers of the pictures, and the captions."""
        copies = [each for each in self.recordings(recorder, lecture["ticket"]) if each["lecture"] == lecture["id"]]
        lines = [line for each in copies
                 for line in self.fetch(recorder, each["url"] + "captions.vtt")[1].decode().splitlines()]
        return {"numbers": [number for each in copies for number, _ in self.play_copy(recorder, each)],
                "played": [text for cue, text in itertools.pairwise(lines) if "-->" in cue]}


def numbers_seen(visit):
    film = list(visit.film)
    pixels = subprocess.run(("ffmpeg -v error -threads 1 -f obu -i - -fps_mode passthrough -vf scale=16:9:flags=area "
                             "-pix_fmt gray -f rawvideo -").split(),
                            input=b"".join(unit for *_, unit in film), capture_output=True).stdout
    numbers = [sum((pixels[at + bit] > 128) << bit for bit in range(16)) for at in range(0, len(pixels), 144)]
    return [[each[0], number] for each, number in zip(film[::-1], numbers[::-1]) if each[0] > film[0][0] + 1][::-1]


def option(name):
    return name in sys.argv[2:]
