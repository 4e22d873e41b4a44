"""Recorders on real processes: what they must not keep."""

import json
import os
import resource
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import recording_test as base
from archive_file import FRAME, contents, dated_entries, entries
from control_rig import READER, in_seconds
from pool_rig import PoolRig
from rig import SecuredFleetTest, free_port, get, until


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
        paused_at = time.time()
        self.caption(lecture, "Private.")
        time.sleep(4)
        self.assertEqual(self.figure(2, "lectures"), 1, "it has heard of no pause, and is still fed")
        self.assertNotIn("Private.", contents(self.archive(2, lecture)))
        # It dates each by its capture, on this machine's clock.
        epoch_began = min(date - captured / 1e6 for kind, captured, date, _ in dated_entries(self.archive(2, lecture))
                          if kind == FRAME)
        private = range(int((paused_at - epoch_began) * 1e6), int((time.time() - epoch_began) * 1e6))
        self.assertLess(max(self.captures(2, lecture)), private.start)
        self.kill(self.recorders[2])
        self.record(True)
        # No recorder knows that, and one that takes it to be paused would delete it.
        self.assertIn("being recorded", self.holdfast("recording", "delete", lecture, code=1))
        self.serve_recorder(1)
        until("the lecture to go on", lambda: max(self.captures(1, lecture)) > private.stop + 6e6)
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
            self.assertEqual([each for each in self.captures(number, lecture) if each in private], [])
            self.assertLess(min(self.captures(number, lecture)), private.start)

    def test_a_deletion_in_a_pause_takes_all_before_it_and_nothing_after_it(self):
        for number in (1, 2):
            self.serve_recorder(number)
        lecture = self.record(True)
        self.until_it_grows(2, lecture, 30)
        self.caption(lecture, "Deleted.")
        until("the caption", lambda: "Deleted." in contents(self.archive(2, lecture)))
        self.kill(self.recorders[2])
        self.record(False)
        until("the pause", lambda: "paused" in self.holdfast("recording", "list", code=1))
        deleted = contents(self.archive(1, lecture))
        self.assertIn("Deleted on recorder-1", self.holdfast("recording", "delete", lecture, code=1))
        self.record(True)
        self.until_it_grows(1, lecture, 60)
        self.caption(lecture, "Kept.")
        self.serve_recorder(2)
        self.holdfast("lecture", "end", lecture)
        for number in (1, 2):
            self.until_whole(number, lecture)
            until("the deletion", lambda: not contents(self.archive(number, lecture)) & deleted)
            self.assertIn("Kept.", contents(self.archive(number, lecture)))

    def test_a_leader_whose_agent_hangs_is_told_by_the_standby_and_the_sign_stays_lit_meanwhile(self):
        self.serve_recorder(1)
        lecture = self.record(True)
        leader, _ = self.until_pair(lecture)
        self.until_it_grows(1, lecture, 30)
        ticket = self.holdfast("ticket", "--bare", "--stream", "law").strip()

        def is_lit():
            return json.loads(get(self.viewer_port[1], f"/recorders?ticket={ticket}")[1])["recording"]
        self.agents[leader].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor() as pool:
            order = pool.submit(self.record, False)
            until("the order to be stored", lambda: not self.api(f"/lectures/{lecture}").get("record"))
            ordered_at = time.time()
            time.sleep(3)
            self.assertTrue(is_lit() and not order.done())
            self.agents[leader].send_signal(signal.SIGCONT)
            order.result()
        until("the sign to go out", lambda: not is_lit())
        self.assertLess(max(date for _, _, date, _ in dated_entries(self.archive(1, lecture))), ordered_at + 2.5)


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
