"""Halls that present by RTMP, RTMPS and WHIP."""

import re
import socket
import ssl
import time
import unittest
import urllib.error
import urllib.request

from hall_rig import HallRig
from known_issue import known_issue
from rig import free_port, until


class HallsTest(HallRig):
    def test_rtmp_and_rtmps_take_only_the_lectures_key_and_show_nobody_the_source(self):
        self.open_doors("rtmp", "rtmps")
        physics, maths = self.book("hall-a", 0, 600)[0], self.book("hall-a", 610, 4000)[0]
        keys = {lecture: self.key(lecture) for lecture in (physics, maths)}
        ways = [self.rtmp(name, keys[maths], scheme) for name in (maths, f"{maths}-backup") for scheme in self.ports]
        until("every way in", lambda: set(ways) <= set(self.holdfast("lecture", "keys", maths).split()))
        of_page = f"https://localhost:{self.presenters_port}/lecture?lecture={maths}&key={keys[maths]}"
        trust = ssl.create_default_context(cafile=self.folder / "cert.pem")
        self.assertIn(b'"planned"', urllib.request.urlopen(of_page, context=trust).read())
        early = self.present(self.rtmp(maths, keys[maths], "rtmps"))
        for wrong in [self.present(self.rtmp(physics, key)) for key in ("", keys[maths])]:
            self.assertNotEqual(wrong.wait(), 0)
        presenter = self.present(self.rtmp(physics, keys[physics]))
        self.until_pair(physics)
        for other in (self.start("ffprobe", presenter.args[-1]), self.present(presenter.args[-1]),
                      self.present(self.url(physics))):
            self.assertNotEqual(other.wait(), 0)
        self.assertIsNone(presenter.poll())
        self.holdfast("lecture", "end", physics)
        self.assertNotEqual(presenter.wait(), 0)
        self.holdfast("lecture", "start", until("its turn", lambda: self.states(maths) and maths))
        self.until_pair(maths)
        self.assertIsNone(early.poll())

        self.assertEqual(self.ingest.log.read_text().count(f"it lacks the key of the lecture {physics}"), 2)
        logs = [self.ingest.log]
        self.kill(self.ingest)
        self.serve_ingest()
        calls = [early]

        def is_back():
            if calls[-1].poll() is not None:
                calls.append(self.present(early.args[-1]))
            return "is copied to" in self.ingest.log.read_text()
        until("a call through the next ingest process", is_back)
        for key in keys.values():
            self.assertNotIn(key, "".join(log.read_text() for log in (*logs, self.ingest.log)))

    @known_issue("ingest-restart-drops-calls", "it is hung up on")
    def test_a_call_outlasts_an_orderly_restart_of_its_ingest_host(self):
        self.open_doors("rtmp")
        lecture, _ = self.book("hall-a")
        presenter = self.present(self.rtmp(lecture, self.key(lecture)))
        self.until_pair(lecture)
        self.ingest.terminate()
        self.ingest.wait()
        self.serve_ingest()
        until("either", lambda: presenter.poll() is not None or "is copied to" in self.ingest.log.read_text())
        self.assertIsNone(presenter.poll(), "it is hung up on")

    def test_a_room_that_calls_by_whip_is_asked_for_a_key_when_it_gets_a_lecture(self):
        self.open_doors("whip")
        url, key = re.findall(r"(\S+/whip) with the bearer token (\S+)", self.holdfast("room", "add", "Annex"))[0]
        self.key = lambda _: key
        self.present_by_whip(url.split("/")[-2])
        until("its call", lambda: "picture, sound" in self.holdfast("room", "list"))
        for stream in ("law", "art"):
            lecture, _ = self.book(stream, 0, 3600, "--room", "Annex")
            self.until_pair(lecture)
            self.holdfast("lecture", "end", lecture)
        self.assertEqual(self.ingest.log.read_text().count("by WHIP"), 1)

    def test_a_browser_presents_by_whip(self):
        self.open_doors("whip")
        lecture, ticket = self.book("hall-a")
        url = self.whip(lecture)
        with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
            urllib.request.urlopen(urllib.request.Request(
                url, b"v=0", {"Content-Type": "application/sdp", "Authorization": "Bearer wrong"}))

        self.present_by_whip(lecture, picture="VP9")
        until("a refusal", lambda: "must be H.264" in self.ingest.log.read_text())
        self.present_by_whip(self.book("hall-b", 3600, 7200)[0], sound="PCMU")
        until("a refusal", lambda: "must be Opus" in self.ingest.log.read_text())
        crashed = self.present_by_whip(lecture)
        self.until_pair(lecture)
        self.kill_host(crashed)
        crashed_at = time.monotonic()
        until("its end", lambda: "has dropped" in self.ingest.log.read_text())
        self.assertLess(time.monotonic() - crashed_at, 20)  # its session lasts 30 s
        self.present_by_whip(lecture)
        until("the next call", lambda: self.ingest.log.read_text().count("is copied to") >= 4)
        _, standby = self.until_pair(lecture)
        self.kill_encoder(lecture, standby)
        until("the next copy", lambda: self.agents[standby].log.read_text().count("is connected") >= 3)
        self.watch(lecture, ticket)
        self.until_pair(lecture)  # for which the browser must be asked for a key
        key = self.key(lecture)
        for credential in ({}, {"Authorization": f"Bearer {key}"}):
            with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
                urllib.request.urlopen(urllib.request.Request(
                    url.replace("/whip", "/whep"), b"v=0", {"Content-Type": "application/sdp"} | credential))
        self.assertNotIn(key, self.ingest.log.read_text())

    def test_a_browser_that_loses_nothing_is_asked_for_no_keys(self):
        self.open_doors("whip")
        browser = self.present_by_whip(self.book("hall-a", 3600, 7200)[0])

        def after_six_seconds():
            counts = [(int(keys), int(ms))
                      for keys, ms in re.findall(r"asked: (\d+) at (\d+)\D", browser.log.read_text())]
            return counts and counts[-1][1] - counts[0][1] > 6000 and counts
        (first, began_ms), *_, (last, ended_ms) = until("six seconds of the call", after_six_seconds)
        self.assertLess(last - first, (ended_ms - began_ms) / 1000)
        self.assertEqual(last - first, 0, "needless keys")

    def test_a_port_that_is_taken_is_named(self):
        self.open_doors("rtmps", "whip")
        self.kill(self.ingest)
        config = self.hosts_config.read_text()
        with socket.create_server(("127.0.0.1", free_port())) as taken:
            port = str(taken.getsockname()[1])
            for way in self.ports:
                self.hosts_config.write_text(config.replace(f":{self.ports[way]}", f":{port}"))
                self.assertRegex(self.run_to_end(*self.ingest.args[3:], code=2), f"(?s){port}.* in use")


if __name__ == "__main__":
    unittest.main()
