"""A lone recorder has a lecture of 20 s, and its disk then fails."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../steward"))
from rig import NEW, Campus, kit, plays, record  # noqa: E402


class Recorded:
    def __init__(self, folder):
        self.campus = Campus(folder, NEW, recorder=2, later=["recorder-2"])
        self.lecture = record(self.campus, "law", 20)
        self.host = self.campus.hosts["recorder-1"]
        self.folder = self.host.disk / "recorder-1" / self.lecture["id"]
        time.sleep(3)

    def offer(self, name="recorder-1"):
        kit.until("the copy", lambda: plays(self.campus, name, self.lecture["ticket"]))
        return self.campus.recordings(name, self.lecture["ticket"])[0]

    def pictures(self):
        return len(self.campus.play_copy("recorder-1", self.offer()))

    def state(self):
        return self.campus.command("recording", "list")[1].split()[1]

    def spoil(self, name):
        with (self.folder / name).open("r+b") as file:
            file.seek((self.folder / name).stat().st_size // 3)
            file.write(bytes(4096))

    def until_damaged(self):
        kit.until("the damage to show", lambda: self.state() == "damaged")
