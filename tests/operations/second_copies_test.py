"""Recorders on real processes: each recording comes to have two whole copies, with no command."""

import os
import shutil
import unittest

from archive_file import contents
from off_the_record_test import WithOneCourse
from rig import until


class OnACampus(WithOneCourse):
    def test_a_lone_recording_gets_a_second_copy_also_after_a_retirement_damage_and_a_restore(self):
        self.serve_recorder(1)
        lecture = self.record(True)
        self.until_it_grows(1, lecture, 60)
        self.holdfast("lecture", "end", lecture)
        self.until_whole(1, lecture)
        whole = contents(self.archive(1, lecture))

        def until_kept_by(number):
            until(f"recorder {number} to have it", lambda: contents(self.archive(number, lecture)) == whole)
            self.until_whole(number, lecture)
        until("the count", lambda: self.figure(1, "lone_recordings") == 1)
        self.serve_recorder(2)
        until_kept_by(2)
        until("the count", lambda: self.figure(1, "lone_recordings") == 0)
        self.serve_recorder(3)
        self.holdfast("host", "retire", "recorder-2")
        self.assertIn("can be stopped", self.holdfast("host", "retire", "recorder-1"))
        self.assertEqual(contents(self.archive(3, lecture)), whole)
        for number in (1, 2):
            self.holdfast("host", "admit", f"recorder-{number}")
        until_kept_by(3)
        self.kill(self.recorders[1])
        os.truncate(self.archive(3, lecture) / "1.hfa", 1000)
        until_kept_by(3)

        self.holdfast("recording", "delete", lecture, code=1)
        for number in (2, 3):
            until("the deletion", lambda: os.listdir(self.archive(number, lecture)) == ["recording.json"])

        def put_back():
            self.kill(self.recorders[2])
            shutil.copytree(self.archive(1, lecture), self.archive(2, lecture), dirs_exist_ok=True,
                            ignore=shutil.ignore_patterns("copy-*"))
            self.serve_recorder(2)
        put_back()
        until("the deletion to hold", lambda: os.listdir(self.archive(2, lecture)) == ["recording.json"])
        self.assertIn("lifted on recorder-3", self.holdfast("recording", "restore", lecture, code=1))
        put_back()
        until_kept_by(3)
        until("a new copy", lambda: list(self.archive(2, lecture).glob("copy-*/index.m3u8")))


if __name__ == "__main__":
    unittest.main()
