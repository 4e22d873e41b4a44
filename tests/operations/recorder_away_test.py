"""A recorder that misses something: the end of its lecture, or what control has decided."""

import json
import os
import unittest

from archive_file import FRAME, contents, entries
from control_rig import READER, SECRET, ControlTest, WithPostgresql, derive
from recording_test import WithOneRecorder, fetch
from rig import HOLDFAST, SecuredFleetTest, until


class InAHall(WithOneRecorder, SecuredFleetTest):
    def end_with_a_caption(self):
        token = {"Authorization": f"Bearer {self.setting('access', 'caption_token')}"}
        address = f"http://127.0.0.1:{self.relays[0].ports['viewer_port']}/captions"
        until("a caption", lambda: fetch(address, token, b"The exam is on Friday.")[0] == 202)
        self.holdfast("lecture", "end")

    def test_it_is_given_the_last_frames_and_captions(self):
        self.serve_recorder(1)
        lecture = self.until_recording(self.ticket())["lecture"]
        self.recorders[1].kill()
        self.recorders[1].wait()

        def last_capture():
            return max(captured for kind, captured, _ in entries(self.archive(1, lecture)) if kind == FRAME)
        before = last_capture()
        self.watch()
        self.end_with_a_caption()
        self.serve_recorder(1)
        self.until_whole(1, lecture)
        self.assertIn("The exam is on Friday.", contents(self.archive(1, lecture)))
        self.assertGreater(last_capture(), before)

    def test_it_is_given_the_end_though_it_had_heard_of_that_before_its_restart(self):
        self.serve_recorder(1)
        lecture = self.until_recording(self.ticket())["lecture"]
        self.recorders[1].kill()
        self.recorders[1].wait()
        self.end_with_a_caption()
        # It stores the next lecture's plan, and its own disk takes nothing.
        unwritten = self.start_recorder(1, "--dir", self.folder / "elsewhere")
        until("the next lecture", lambda: any('"recording opened"' in line and lecture not in line
                                              for line in unwritten.log.read_text().splitlines()))
        unwritten.terminate()
        unwritten.wait()
        self.serve_recorder(1)
        until("the last caption", lambda: "The exam is on Friday." in contents(self.archive(1, lecture)))

    def test_its_export_is_no_success_if_nobody_could_give_it_the_end(self):
        self.serve_recorder(1)
        lecture = self.until_recording(self.ticket())["lecture"]
        log = self.recorders[1].log.read_text().splitlines()
        copier = [json.loads(line)["pid"] for line in log if "copy begun" in line][-1]
        self.assertEqual(os.getpriority(os.PRIO_PROCESS, copier), min(os.nice(0) + 3, 19), "a live copy keeps up")
        self.recorders[1].kill()
        self.holdfast("lecture", "end")
        for relay in self.relays:
            relay.kill()
            relay.wait()
        self.serve("relay", "--id", 11)
        self.serve_recorder(1)
        self.until_whole(1, lecture)
        film = self.folder / "film.mp4"
        self.assertIn("stop early", self.run_to_end(HOLDFAST, "export", self.archive(1, lecture), "-o", film, code=3))
        self.assertGreater(film.stat().st_size, 0)


class OnACampus(WithPostgresql, ControlTest):
    def test_control_with_no_database_does_not_tell_it_that_nothing_is_new(self):
        self.serve_control()
        self.revision = 0

        def report():
            status, text = self.call("/reports", {"offer": {"id": "recorder-1"}, "revision": self.revision},
                                     READER | {"X-Holdfast-Command": derive(SECRET, "host reports")})
            if status == 200:
                self.revision = json.loads(text.partition("\n")[2])["revision"]
            return status
        until("the newest bulletin", lambda: report() == 204)
        self.crash_database()
        until("its doubt", lambda: report() == 503)


if __name__ == "__main__":
    unittest.main()
