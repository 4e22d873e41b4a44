#!/usr/bin/env python3
"""cases.py HOLDFAST CASE: deletions in a pause. Red is from before the deletion, and blue from after it."""
import os
import subprocess
import sys
import time

from kit import upkeep as kit

RED, BLUE = (f"lavfi:color={colour}:s=320x180" for colour in ("red", "blue"))


def offset(usual):
    return 0 if kit.CONTROL else int(os.environ.get("AHEAD", usual))


class Run(kit.Campus):
    machines = {}

    def with_clock(self, ahead, start):
        right = dict(self.environment)
        if ahead:
            self.later(0)
            self.environment["FAKETIME"] = f"{ahead:+}"
        start()
        self.environment = right

    def up(self, number, ahead=0):
        self.with_clock(ahead, lambda: self.recorder(number))
        self.until_up(f"recorder-{number}")

    def down(self, number):
        kit.stop(self.recorders[number])

    def start(self, name, *command):
        if name in self.machines:
            command = ("unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', self.machines[name], *command)
        return super().start(name, *command)

    def set_all_clocks(self, ahead):
        """The first call must come before anything starts."""
        draft, file = self.folder / "clock.new", self.folder / "clock"
        draft.write_text(f"{ahead:+}")
        draft.rename(file)
        self.later(0)
        del self.environment["FAKETIME"]
        self.environment |= {"FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_CACHE_DURATION": "1"}

    def switch(self, *arguments):
        return self.book("physics", *arguments, start=-1800)

    def begin(self, first=0, second=0):
        self.open()
        self.up(1, first)
        self.up(2, second)
        self.id = self.switch("--record", "--input", RED)
        self.link = self.ticket("--stream", "physics")
        self.grow(2, self.id, 8)
        self.pause()

    def pause(self):
        self.switch("--no-record")
        kit.until("the pause", lambda: "paused" in self.row(self.id))
        time.sleep(3)

    def delete(self):
        told = self.run("recording", "delete", self.id)[1]
        assert "Deleted on recorder-1." in told and not kit.frames_in(self.disk(1) / self.id), told

    def resume(self, number, seconds=15):
        self.switch("--input", BLUE)
        time.sleep(3)
        self.switch("--record")
        self.grow(number, self.id, seconds)

    def end(self):
        assert " ended " in self.run("lecture", "end", self.id)[1]

    def colours(self, number):
        file = self.folder / f"{time.monotonic_ns()}.mp4"
        self.run("export", self.disk(number) / self.id, "-o", file, config=False)
        if not file.exists():
            return ""
        pixels = subprocess.check_output(["ffmpeg", "-v", "error", "-nostdin", "-i", file, "-vf", "fps=1,scale=1:1",
                                          "-f", "rawvideo", "-pix_fmt", "rgb24", "-"])
        return "".join("B" if blue > 128 else "R" for blue in pixels[2::3])

    def judge(self, numbers, blue):
        if os.environ.get("NOTES"):
            for note in sorted(self.folder.glob(f"disk-*/{self.id}/recording.json")):
                print(note.parts[-3], note.read_text())
        kept = [self.colours(number) for number in numbers]
        played = [self.whole(number, self.link, self.id) for number in numbers]
        return all("R" not in each and each.count("B") >= blue for each in kept), (
            f"expected no red second and at least {blue} blue ones; recorders {numbers} have {kept}, a student is "
            f"played {played} s, and the list has {self.row(self.id)!r}")


def set_back_erases(run):
    run.set_all_clocks(offset(120))
    run.begin()
    run.down(2)
    run.delete()
    run.down(1)
    run.up(2)
    run.resume(2)
    run.set_all_clocks(0)
    time.sleep(8)
    run.end()
    time.sleep(40)
    print("before recorder 1 is back:", run.colours(2))
    run.up(1)
    time.sleep(15)
    return run.judge((2,), 13)


def set_back_undoes(run):
    run.set_all_clocks(offset(120))
    run.begin()
    run.down(2)
    run.delete()
    run.set_all_clocks(0)
    time.sleep(8)
    run.down(1)
    run.up(1)
    run.up(2)
    time.sleep(8)
    run.end()
    time.sleep(23)
    return run.judge((1, 2), 0)


def third_takes_a_fast_date(run):
    run.begin(first=offset(120))
    run.down(2)
    run.up(3)
    time.sleep(3)
    run.delete()
    time.sleep(5)
    run.resume(1)
    print("both up:", [len(kit.frames_in(run.disk(each) / run.id)) for each in (1, 3)])
    run.down(1)
    time.sleep(15)
    run.end()
    time.sleep(40)
    print("before recorder 1 is back:", run.colours(3))
    run.up(1, offset(120))
    time.sleep(15)
    return run.judge((1, 3), 25)


def retired_in_the_pause(run):
    run.begin()
    run.down(2)
    run.delete()
    run.up(3)
    time.sleep(5)
    if kit.FAULT == "ended":
        run.end()
        time.sleep(8)
    if not kit.CONTROL:
        print(kit.until("its retirement", lambda: (told := run.run("host", "retire", "recorder-1"))[0] == 0 and told))
        run.down(1)
    if kit.FAULT != "ended":
        run.end()
    time.sleep(8)
    run.up(2)
    time.sleep(25)
    return run.judge((2, 3), 0)


def two_machines(run):
    run.machines = {"recorder-1": "second"}
    ahead = offset(120)
    run.begin(first=ahead)
    run.down(2)
    run.delete()
    run.down(1)
    run.up(2)
    run.resume(2)
    run.end()
    time.sleep(40)
    print("before recorder 1 is back:", run.colours(2))
    run.up(1, ahead)
    time.sleep(15)
    return run.judge((2,), 13)


def deleted_twice(run):
    ahead = offset(120)
    run.begin(first=ahead)
    run.down(2)
    run.delete()
    run.down(1)
    run.up(1, ahead)
    run.up(2)
    time.sleep(3)
    run.delete()
    time.sleep(3)
    run.resume(1, 8)
    run.down(1)
    time.sleep(20)
    run.end()
    time.sleep(40)  # until the relays have let the lecture go
    run.up(1, ahead)
    time.sleep(15)
    return run.judge((1, 2), 25)


def restored_at_a_third(run):
    run.begin()
    run.up(3)
    backup = run.folder / "backup"
    backup.mkdir()
    subprocess.run(["cp", "-a", run.disk(1) / run.id, backup], check=True)
    run.delete()
    run.end()
    time.sleep(15)
    run.down(3)
    subprocess.run(["cp", "-a" if kit.CONTROL else "-an", backup / run.id, run.disk(3)])
    run.up(3)
    time.sleep(25)
    kept = [run.colours(number) for number in (1, 2, 3)]
    return "RRRRRRR" in kept[2], f"expected the restored red seconds; the recorders have {kept}"


def booked_again(run):
    run.begin()
    run.up(3)
    run.delete()
    run.end()
    time.sleep(10)
    print(run.id, run.add("physics", "--record", "--input", BLUE, start=-1800))
    time.sleep(15)
    return True, run.run("recording", "list")[1]


def expired_and_mended(run):
    """What came after a deletion expires early at recorder 1, and is fetched back."""
    run.begin()
    run.up(3)
    run.delete()
    run.resume(1)
    run.end()
    time.sleep(12)
    run.down(1)
    run.recorder(1, "--keep-days", 0.0001)
    time.sleep(20)
    print("expired:", [run.colours(number) for number in (1, 2, 3)])
    run.down(1)
    run.up(1)
    time.sleep(20)
    return run.judge((1, 2), 13)


def plain(run):
    """Both delete, both restart in the pause, and recording is turned on again."""
    ahead = offset(0)
    run.begin(first=ahead)
    run.delete()
    for number, clock in ((1, ahead), (2, 0)):
        run.down(number)
        run.up(number, clock)
    run.resume(1)
    run.end()
    time.sleep(15)
    return run.judge((1, 2), 13)


if __name__ == "__main__":
    kit.main(Run, globals()[sys.argv[2]])
