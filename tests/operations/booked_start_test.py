"""Nothing is shown or recorded before a lecture's start, unless its presenter says so."""

import json
import shutil
import signal
import time
import unittest
from datetime import UTC, datetime

import recording_test as base
from archive_file import CAPTION, FRAME, SOUND, dated_entries
from pool_rig import PoolRig
from rig import free_port, until


class BookedStartTest(base.WithRecorders, PoolRig):
    reader, start_recorder = base.READER, base.OnACampus.start_recorder

    def book_recorded(self, start, *more):
        self.ports, self.recorders = {1: (free_port(), free_port())}, {}
        self.serve_recorder(1)
        self.until_hosts(8)
        self.lecture, _ = self.book("law", start, 3600, "--record", *more)
        self.keys = self.api(f"/lectures/{self.lecture}/keys", "")
        until("its plan", lambda: len(self.states(self.lecture)) == 2)
        return datetime.fromisoformat(self.api(f"/lectures/{self.lecture}")["from"]).timestamp()

    def hall(self, key_every=30, more=""):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=160x90:rate=30", "-f",
                          "lavfi", "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", key_every,
                          "-threads", 1, "-pix_fmt", "yuv420p", "-f", "mpegts", self.url(self.lecture) + more)

    def caption(self, text):
        token = {"Authorization": f"Bearer {self.keys['caption_token']}"}
        return base.fetch(f"http://{self.place(3)}/captions", token, text.encode())[0]

    def from_page(self, path, more="", data=None):
        return base.fetch(f"http://127.0.0.1:{self.presenters_port}{path}?lecture={self.lecture}"
                          f"&key={self.keys['presenter_key']}{more}", data=data)

    def firsts(self):
        """When the first picture, sound and caption of the archive were made."""
        kept = list(dated_entries(self.archive(1, self.lecture)))
        return [min((date for each, _, date, _ in kept if each == kind), default=None)
                for kind in (FRAME, SOUND, CAPTION)]

    def until_all_is_kept(self):
        until("a caption", lambda: self.caption("Public.") == 202)
        return until("a picture, sound and a caption", lambda: all(firsts := self.firsts()) and firsts)

    def test_a_hall_that_calls_early_is_live_at_the_start_with_no_key_and_no_control(self):
        start = self.book_recorded(30)
        until("both encoders", lambda: sorted(self.states(self.lecture).values()) == ["leads", "ready"])
        self.hall(key_every=3000)
        time.sleep(start - 8 - time.time())
        self.assertEqual(self.api(f"/lectures/{self.lecture}")["state"], "open")
        self.assertNotIn("no picture reaches", self.holdfast("status"))
        self.assertEqual(self.caption("Private."), 409)
        self.control.send_signal(signal.SIGSTOP)
        time.sleep(max(start - 3 - time.time(), 0))
        self.assertTrue(self.caption("Private.") == 409 or time.time() >= start)
        picture, sound, caption = self.until_all_is_kept()
        self.assertGreaterEqual(min(picture, sound, caption), start)
        self.assertLess(picture, start + 4)

    def test_what_is_still_on_its_way_at_the_start_is_not_shown(self):
        start = self.book_recorded(20)
        until("both encoders", lambda: sorted(self.states(self.lecture).values()) == ["leads", "ready"])
        self.hall(more="&latency=4000000")
        self.assertGreaterEqual(min(self.until_all_is_kept()[:2]), start + 4)

    def test_an_early_start_of_the_page_shows_nothing_of_a_hall_whose_ingest_host_has_not_heard(self):
        self.book_recorded(600)
        self.kill(self.ingest)
        deaf = self.folder / "deaf.toml"
        deaf.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        until("its plan", lambda: self.lecture in (self.folder / "hosts.toml.state/relay-1.bulletin").read_text())
        state = self.folder / "hosts.toml.state"
        shutil.copy(state / "relay-1.bulletin", state / "ingest-1.bulletin")
        self.serve("ingest", "--config", deaf, "--state-dir", state, "--id", 1, "--listen",
                   f"127.0.0.1:{self.presenters_port}")
        self.hall()
        until("its call", lambda: sum("is connected" in log.read_text() for _, log in self.logs) == 2)
        self.api(f"/lectures/{self.lecture}/start-page", "")
        time.sleep(6)
        self.assertEqual(self.firsts(), [None, None, None])

    def test_nothing_is_kept_after_the_end_though_control_is_down(self):
        start = self.book_recorded(-60)
        self.hall()
        self.until_all_is_kept()
        disks = list(self.folder.glob("hosts.toml.state/*.bulletin"))
        end = int(time.time()) + 14
        for time_ in (end - 5, end):
            self.api("/lectures", {"stream": "law", "from": datetime.fromtimestamp(start, UTC).isoformat(),
                                   "until": datetime.fromtimestamp(time_, UTC).isoformat()})
            # An earlier end is confirmed once it is stored, which may be before the hosts have it.
            until("each host to have it", lambda: all(f'"until":{time_}' in each.read_text() for each in disks))
        self.kill(self.control)
        time.sleep(end + 6 - time.time())
        last = max(date for kind, _, date, _ in dated_entries(self.archive(1, self.lecture)) if kind == SOUND)
        self.assertAlmostEqual(last, end + 1, delta=2.5)

    def test_its_presenter_can_begin_early(self):
        start = self.book_recorded(600)
        self.hall()
        until("both encoders", lambda: sorted(self.states(self.lecture).values()) == ["leads", "ready"])
        time.sleep(4)
        told = json.loads(self.from_page("/lecture")[1])
        self.assertEqual((told["starts"], told["held"]), (start, True))
        said_at = time.time()
        self.assertEqual(self.from_page("/start", data=b"")[0], 202)
        self.assertGreaterEqual(min(self.until_all_is_kept()), said_at)
        self.assertNotIn("held", json.loads(self.from_page("/lecture")[1]))
        leader, standby = self.until_pair(self.lecture)
        self.kill_encoder(self.lecture, leader)
        self.until_pair(self.lecture, leader=standby)

    def test_an_early_start_of_the_page_shows_nothing_of_the_hall(self):
        self.book_recorded(600)
        hall = self.hall()
        until("both encoders", lambda: sorted(self.states(self.lecture).values()) == ["leads", "ready"])
        time.sleep(4)
        self.assertEqual(self.from_page("/start", "&by=page", b"")[0], 202)
        until("the hall to be hung up on", lambda: hall.poll() is not None)
        self.assertNotEqual(self.hall().wait(), 0)
        time.sleep(3)
        self.assertEqual(self.firsts(), [None, None, None])

    def test_a_camera_waits_for_the_start_or_an_order(self):
        self.book_recorded(600, "--input", "lavfi:testsrc=s=160x90[out0];sine[out1]")
        time.sleep(3)
        self.assertEqual(until("the relay to know the lecture", lambda: {self.caption("Private.")} & {202, 409}), {409})
        said_at = time.time()
        self.holdfast("lecture", "start", "law")
        self.assertGreaterEqual(min(self.until_all_is_kept()), said_at)
        later, _ = self.book("law", 7200, 9000)
        self.assertIn("not open", self.holdfast("lecture", "start", later, code=1))


if __name__ == "__main__":
    unittest.main()
