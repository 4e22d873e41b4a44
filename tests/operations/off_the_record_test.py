"""Recorders on real processes: what they must not keep."""

import json
import os
import resource
import unittest

import recording_test as base
from archive_file import FRAME, contents, entries
from control_rig import READER, in_seconds
from pool_rig import PoolRig
from rig import SecuredFleetTest, free_port, until


class WithOneCourse(base.WithRecorders, PoolRig):
    reader = READER
    start_recorder, caption = base.OnACampus.start_recorder, base.OnACampus.caption

    def setUp(self):
        super().setUp()
        self.ports = {number: (free_port(), free_port()) for number in (1, 2, 3)}
        self.recorders, self.captions, self.hour = {}, set(), ("--from", in_seconds(0), "--until", in_seconds(3600))

    def record(self, is_on):
        return self.holdfast("lecture", "add", "--stream", "law", *self.hour, f"--record={is_on}".lower(),
                             "--input", "lavfi:testsrc=s=320x180").split()[0]


class OnACampus(WithOneCourse):
    def captures(self, number, lecture):
        return {captured for kind, captured, _ in entries(self.archive(number, lecture)) if kind == FRAME}

    def test_nothing_stays_from_a_pause_that_one_recorder_slept_through_and_the_other_recorded(self):
        for number in (1, 2):
            self.serve_recorder(number)
        lecture = self.record(True)
        for number in (1, 2):
            self.until_it_grows(number, lecture, 60)
        cut_off = self.folder / "cut-off.toml"
        cut_off.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        for number in (1, 2):
            self.kill(self.recorders[number])
        self.serve_recorder(2, "--config", cut_off, "--state-dir", f"{self.hosts_config}.state")
        self.until_it_grows(2, lecture, 60)
        self.record(False)
        self.until_it_grows(2, lecture, 60)
        self.caption(lecture, "Private.")
        until("the caption", lambda: "Private." in contents(self.archive(2, lecture)))
        before = max(self.captures(2, lecture))
        self.until_it_grows(2, lecture, 60)
        private = {each for each in self.captures(2, lecture) if each > before}
        self.kill(self.recorders[2])
        self.record(True)
        # No recorder knows that, and one that takes it to be paused would delete it.
        self.assertIn("being recorded", self.holdfast("recording", "delete", lecture, code=1))
        self.serve_recorder(1)
        until("the lecture to go on", lambda: max(self.captures(1, lecture)) > max(private) + 6e6)
        self.caption(lecture, "Public.")
        until("the caption", lambda: "Public." in contents(self.archive(1, lecture)))
        self.holdfast("lecture", "end", lecture)
        self.serve_recorder(2)
        ticket = self.holdfast("ticket", "--bare", "--stream", "law").strip()
        for number in (1, 2):
            def served():
                return b"".join(base.fetch(self.site(number) + each["url"] + "captions.vtt")[1]
                                for each in self.recordings(number, ticket))
            until("the new copy", lambda: b"Public." in served())
            self.assertNotIn(b"Private.", served())
            self.assertNotIn("Private.", contents(self.archive(number, lecture)))
            self.assertEqual(self.captures(number, lecture) & private, set())
            self.assertLess(min(self.captures(number, lecture)), min(private))


class WithNoControl(base.WithOneRecorder, SecuredFleetTest):
    def test_another_halls_recording_ends_no_lecture_and_a_deleted_one_is_not_written_back(self):
        self.serve_recorder(1)
        lecture = self.until_recording(self.ticket())["lecture"]
        self.recorders[1].kill()
        self.recorders[1].wait()
        [note] = json.loads((self.archive(1, lecture) / "recording.json").read_text())
        moved = self.archive(1, f"{int(lecture, 16) + 1:016x}")
        moved.mkdir()
        (moved / "recording.json").write_text(json.dumps([note | {"lecture": moved.name, "ended": True}]))
        self.serve_recorder(1)
        self.until_it_grows(1, lecture, 60)
        self.assertIn(lecture, self.holdfast("lecture", "list"))

        resource.prlimit(self.recorders[1].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        until("the alert", lambda: self.figure(1, "failing") == 1)
        self.holdfast("lecture", "end")
        until("a free id", lambda: f"{int(lecture, 16) + 2:016x}" in self.holdfast("lecture", "list"))
        self.assertIn("too large", self.holdfast("recording", "delete", lecture, code=1))  # its note must wait
        resource.prlimit(self.recorders[1].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        until("the alert's end", lambda: self.figure(1, "failing") == 0)
        until("the deletion", lambda: os.listdir(self.archive(1, lecture)) == ["recording.json"])


if __name__ == "__main__":
    unittest.main()
