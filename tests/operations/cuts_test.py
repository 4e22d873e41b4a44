"""Recorders on real processes: one codes the copy, and what is cut or hidden leaves them all."""

import contextlib
import json
import re
import shutil
import signal
import time
import unittest
from pathlib import Path

import recording_test as base
from archive_file import FRAME, contents, entries
from control_rig import in_seconds
from doors_rig import Doors
from known_issue import known_issue
from off_the_record_test import WithOneCourse
from rig import HOLDFAST, SecuredFleetTest, free_port, until

# Its eight columns count the seconds in binary.
CLOCK = ("lavfi:color=s=8x2:r=15,format=yuv420p,geq=lum='16+219*mod(floor(T/pow(2,X)),2)':cb=128:cr=128,"
         "scale=320:180:flags=neighbor")


class OnACampus(WithOneCourse):
    def setUp(self):
        super().setUp()
        for number in (1, 2):
            self.serve_recorder(number)
        self.until_hosts(9)
        self.lecture = self.holdfast("lecture", "add", "--stream", "law", "--from", in_seconds(0), "--until",
                                     in_seconds(3600), "--record", "--input", CLOCK).split()[0]
        self.link = self.holdfast("ticket", "--bare", "--stream", "law").strip()

    def listed(self, number):
        return next(iter(self.recordings(number, self.link)), {"seconds": 0})

    def until_long(self, number, seconds):
        until(f"{seconds} s at recorder {number}", lambda: self.listed(number)["seconds"] >= seconds)

    def logged(self, number, event):
        return self.recorders[number].log.read_text().count(f'"event":"{event}"')

    def counts_in(self, film, filters=""):
        """The number that each picture shows."""
        self.run_to_end("ffmpeg", "-v", "fatal", "-y", "-i", film, "-vf", filters + "scale=8:1:flags=area,format=gray",
                        "-fps_mode", "passthrough", "-f", "rawvideo", self.folder / "bits")
        bits = (self.folder / "bits").read_bytes()
        return [sum((bits[at + bit] > 128) << bit for bit in range(8)) for at in range(0, len(bits), 8)]

    def exported(self, number):
        film = self.folder / f"{number}.mp4"
        self.run_to_end(HOLDFAST, "export", self.archive(number, self.lecture), "-o", film)
        return set(self.counts_in(film))

    def played(self, number):
        """The numbers and the captions of all the files that it gives. It may change its copy meanwhile."""
        def play():
            folder = self.site(number) + self.listed(number).get("url", "/")
            names = re.findall(r"[\w-]+\.m(?:p4|4s)", base.fetch(folder + "index.m3u8")[1].decode())
            files = [base.fetch(folder + name) for name in names]
            status, captions, _ = base.fetch(folder + "captions.vtt")
            return status == 200 and (b"".join(body for status, body, _ in files if status == 200), captions.decode())
        film, captions = until("a copy", play)
        (self.folder / "film.mp4").write_bytes(film)
        return set(self.counts_in(self.folder / "film.mp4")), captions

    def until_ready(self):
        until("both copies", lambda: " ready " in self.holdfast("recording", "list"))

    def test_a_recorder_that_was_away_follows_each_order_though_the_other_is_away_now(self):
        def give_while_away(order):
            self.kill(self.recorders[2])
            order()
            self.kill(self.recorders[1])
        self.until_long(2, 5)
        self.holdfast("lecture", "end", self.lecture)
        self.until_ready()
        give_while_away(lambda: self.assertEqual(self.call(f"/recordings/{self.lecture}/hide", "")[0], 202))
        self.serve_recorder(2)
        self.assertEqual(self.recordings(2, self.link), [], "it was hidden")
        self.serve_recorder(1)

        def cut_and_show():
            for words in (("cut", self.lecture, 2, 3, "--anyway"), ("show", self.lecture)):
                self.assertIn("when they are back", self.holdfast("recording", *words, code=1))
        give_while_away(cut_and_show)
        self.kill(self.control)
        self.serve_recorder(2)
        until("it to miss the other", lambda: self.logged(2, "archives not compared"))
        for _ in range(15):
            self.assertEqual(base.fetch(f"{self.site(2)}/recordings?ticket={self.link}")[0], 503, "nobody can tell it")
            time.sleep(0.2)
        self.serve_control()
        [(start, end)] = self.listed(2)["cuts"]
        self.assertTrue(start < 2.1 and end > 2.9, (start, end))  # whole segments, until they are coded again
        self.serve_recorder(1)

        give_while_away(lambda: self.assertIn("Deleted on recorder-1",
                                              self.holdfast("recording", "delete", self.lecture, code=1)))
        self.serve_recorder(2)
        self.assertEqual(self.recordings(2, self.link), [], "it was deleted")

    def test_one_recorder_codes_and_the_other_goes_on_from_there_when_that_hangs(self):
        def coder():
            makers = {number: self.children(number) for number in (1, 2)}
            return sum(map(bool, makers.values())) == 1 and max(makers, key=lambda number: bool(makers[number]))
        for number in (1, 2):
            self.until_long(number, 9)
        first = until("one to code", coder)
        second = 3 - first
        seconds = self.listed(first)["seconds"]
        self.until_long(second, seconds + 3)
        begun = self.archive(second, self.lecture) / f"copy-{self.listed(second)['url'].split('/')[-2]}" / "0.m4s"
        inode = begun.stat().st_ino
        self.recorders[first].send_signal(signal.SIGSTOP)
        self.until_long(second, seconds + 15)
        copy = self.archive(second, self.lecture) / f"copy-{self.listed(second)['url'].split('/')[-2]}"
        self.assertEqual((copy / "0.m4s").stat().st_ino, inode)
        self.recorders[first].send_signal(signal.SIGCONT)
        self.holdfast("lecture", "end", self.lecture)
        self.until_ready()
        counts = self.played(second)[0]
        self.assertEqual(counts, self.exported(second))

        self.kill(self.recorders[first])
        shutil.rmtree(self.folder / f"disk-{first}")
        self.serve_recorder(first)
        self.until_whole(first, self.lecture)
        self.assertEqual(self.played(first)[0], counts)
        self.assertEqual((self.logged(first, "archive fetched"), self.logged(first, "copy begun")), (1, 0))

    def test_a_caption_that_is_cut_in_a_pause_leaves_the_live_transcript_and_the_relays_disks(self):
        self.until_long(1, 3)
        self.caption(self.lecture, "Private.")
        until("the caption", lambda: "Private." in self.played(1)[1])
        minutes, seconds = re.search(r"\d+:(\d+):([\d.]+) -->", self.played(1)[1]).groups()
        posted = 60 * int(minutes) + float(seconds)
        self.until_long(1, posted + 9)
        self.caption(self.lecture, "Public.")
        self.holdfast("lecture", "no-record", self.lecture)
        until("the recorders to leave", lambda: all(self.figure(number, "lectures") == 0 for number in (1, 2)))

        def read_at(relay):
            return Doors("law", self.viewer_port[relay], None).captions(self.link, b"Public.")

        def is_stored():
            return self.start("grep", "-rqs", "Private.", self.folder / "hosts.toml.state").wait() == 0
        self.assertIn(b"Private.", read_at(1))
        until("the line to be stored", is_stored)
        self.holdfast("recording", "cut", self.lecture, posted - 1, posted + 1)
        for relay in self.relays:
            until("the line to go", lambda: b"Private." not in read_at(relay))
        until("the line to leave the disks", lambda: not is_stored())

    def children(self, number):
        found = ""
        for thread in Path(f"/proc/{self.recorders[number].pid}/task").iterdir():
            with contextlib.suppress(OSError):  # it may just have ended
                found += (thread / "children").read_text()
        return found

    def test_a_cut_leaves_every_copy_the_export_and_the_disks_and_no_backup_brings_it_back(self):
        self.until_long(1, 6)
        self.caption(self.lecture, "Private.")
        until("the caption", lambda: "Private." in self.played(1)[1])
        minutes, seconds = re.search(r"\d+:(\d+):([\d.]+) -->", self.played(1)[1]).groups()
        posted = 60 * int(minutes) + float(seconds)
        self.until_long(1, posted + 9)
        self.played(1)
        self.until_long(2, self.listed(1)["seconds"])
        tenths, middle = self.counts_in(self.folder / "film.mp4", "fps=10,"), round(10 * posted)
        private = set(tenths) - {*tenths[:max(middle - 28, 0)], *tenths[middle + 38:]}
        public = set(tenths) - {*tenths[max(middle - 32, 0):middle + 45]}
        self.kill(self.recorders[2])
        shutil.copytree(self.folder / "disk-2", self.folder / "backup")
        before = contents(self.archive(2, self.lecture))

        status, answer = self.call(f"/recordings/{self.lecture}/cut", {"from": posted - 3, "until": posted + 4})
        self.assertEqual((status, list(json.loads(answer)["waiting"])), (202, ["recorder-2"]))
        self.serve_recorder(2)

        def assert_out_of_sight():
            for number in (1, 2):
                shown, captions = self.played(number)
                self.assertEqual((private & shown, "Private." in captions), (set(), False))
                self.assertIn(tenths[-1], shown)
        assert_out_of_sight()
        self.until_long(1, self.listed(1)["seconds"] + 6)
        self.holdfast("lecture", "end", self.lecture)
        self.until_ready()
        assert_out_of_sight()
        [(start, end)] = self.listed(1)["cuts"]
        self.assertEqual((round(posted - start), round(end - posted)), (3, 4))
        shown = self.played(1)[0]
        self.assertEqual(public - shown, set())

        def assert_erased(number):
            archive = self.archive(number, self.lecture)
            [cut] = json.loads((archive / "recording.json").read_text())[0]["erased"]
            span = range(*map(int, cut.split(":")[1:]))
            self.assertEqual([at for kind, at, _ in entries(archive) if kind == FRAME and at in span], [])
            self.assertNotIn("Private.", contents(archive))
            self.assertEqual(self.exported(number), shown)
        self.assertIn("Private.", before)
        assert_erased(1)
        self.kill(self.recorders[2])
        shutil.copytree(self.folder / "backup", self.folder / "disk-2", dirs_exist_ok=True)
        self.serve_recorder(2)
        self.assertEqual(private & self.played(2)[0], set())
        self.until_ready()
        assert_erased(2)

        folder = self.site(1) + self.listed(1)["url"]
        self.assertIn("Hidden on recorder-2", self.holdfast("recording", "hide", self.lecture))
        self.assertEqual((self.recordings(2, self.link), base.fetch(folder + "0.m4s")[0]), ([], 404))
        self.assertIn("(hidden)", self.holdfast("recording", "list"))
        self.api(f"/recordings/{self.lecture}/show", "")
        self.assertEqual(base.fetch(folder + "0.m4s")[0], 200)
        self.assertIn("must end after", self.holdfast("recording", "cut", self.lecture, "0:09", "0:05", code=2))
        self.assertEqual(self.call(f"/recordings/{int(self.lecture, 16) + 1:016x}/hide", "")[0], 404)


class InAHall(base.WithOneRecorder, SecuredFleetTest):
    @known_issue("order-on-one-recorder", "it was hidden")
    def test_a_recorder_that_was_away_hides_it_though_the_other_is_away_now(self):
        self.ports[2] = free_port(), free_port()
        with self.config.open("a") as config:
            config.write('[recorders.2]\naddress = "127.0.0.1:{}"\nlisten = "127.0.0.1:{}"\n'.format(*self.ports[2]))
        for number in (1, 2):
            self.serve_recorder(number)
        link = self.ticket()
        lecture = until("both to have it", lambda: self.recordings(2, link))[0]["lecture"]
        note = self.archive(2, lecture) / "recording.json"
        until("its copy on disk", lambda: json.loads(note.read_text())[0]["seconds"] > 0)
        self.recorders[2].kill()
        self.recorders[2].wait()
        self.assertIn("Hidden on recorder-1", self.holdfast("recording", "hide", lecture, code=1))
        self.recorders[1].kill()
        self.serve_recorder(2)
        self.assertEqual(self.recordings(2, link), [], "it was hidden")


if __name__ == "__main__":
    unittest.main()
