"""A presenter who calls a relay gets in, or is hung up on as a second one, whoever else has called."""

import json
import os
import signal
import time
import unittest

from rig import HOLDFAST, free_port, until
from split_fleet import SplitFleetTest


class PresentersTest(SplitFleetTest):
    def setUp(self):
        super().setUp()
        self.encoders = [self.serve("encoder", number) for number in (1, 2)]

    def present_through_a_pipe(self):
        """Gives the process that makes the stream. Another holds the call, which stays up if the first stops."""
        os.mkfifo(pipe := self.folder / "capture")
        self.start("ffmpeg", "-v", "error", "-probesize", "50k", "-f", "mpegts", "-i", pipe, "-c", "copy",
                   "-f", "mpegts", self.url())
        return self.present(to=pipe)

    def test_one_who_sends_nothing_makes_way_for_the_next(self):
        self.serve("relay", 1)
        capture = self.present_through_a_pipe()
        self.await_sources("live")
        capture.send_signal(signal.SIGSTOP)
        self.await_sources("disconnected")
        self.present()
        self.await_sources("live")

    def test_one_who_sends_nothing_is_kept_while_nobody_else_calls(self):
        self.serve("relay", 1)
        capture = self.present_through_a_pipe()
        self.await_sources("live")
        capture.send_signal(signal.SIGSTOP)
        until("the encoders to hang up", lambda: all("has dropped" in each.log.read_text() for each in self.encoders))
        time.sleep(0.5)
        capture.send_signal(signal.SIGCONT)
        self.await_sources("live")

    def test_one_who_starts_again_at_another_relay_is_no_rival_to_its_last_call(self):
        self.serve("relay", 1)
        port = free_port()
        other_relay = self.serve("relay", 2, "--input", f"srt://127.0.0.1:{port}?mode=listener")
        crashed = self.present(to=self.url() + "&latency=1500000")
        self.await_sources("live")
        crashed.kill()
        again = self.present(to=self.url(port=port) + "&latency=1500000")
        self.await_sources("disconnected")
        self.await_sources("live")
        self.assertIsNone(again.poll(), other_relay.log.read_text())

    def test_a_second_one_at_another_relay_is_hung_up_on(self):
        self.serve("relay", 1)
        port = free_port()
        other_relay = self.serve("relay", 2, "--input", f"srt://127.0.0.1:{port}?mode=listener")
        first = self.present()
        self.await_sources("live")
        second = self.present(to=self.url(port=port))
        until("the second presenter to be hung up on", lambda: second.poll() is not None)
        self.assertIsNone(first.poll())
        until("the relay's line", lambda: "turned away a second presenter, at 127.0.0.1" in other_relay.log.read_text())
        self.assertIn("second presenter, at 127.0.0.1 through 127.0.0.1: the one at 127.0.0.1 through 127.0.0.1",
                      "".join(encoder.log.read_text() for encoder in self.encoders))

    def test_a_call_that_ends_while_it_waits_holds_up_nobody(self):
        relay = self.serve("relay", 1)
        crashed = self.present()
        self.await_sources("live")
        crashed.kill()
        self.start("ffmpeg", "-v", "quiet", "-f", "lavfi", "-i", "testsrc=size=321x181", "-c:v", "libx264",
                   "-pix_fmt", "yuv420p", "-f", "mpegts", self.url()).wait()
        until("both calls to end", lambda: relay.log.read_text().count("has dropped") == 2)
        self.await_sources("disconnected")
        self.present()
        self.await_sources("live")

    def test_one_who_stays_on_after_the_end_begins_no_lecture_by_an_outage(self):
        self.serve("relay", 1)
        capture = self.present_through_a_pipe()

        def lecture(command):
            return self.run_to_end(HOLDFAST, "lecture", command, "--config", self.config)

        def until_logged(words, count):
            until(words, lambda: all(each.log.read_text().count(words) >= count for each in self.encoders))
        until("the lecture", lambda: "has begun" in lecture("list"))
        until_logged("is connected", 1)
        lecture("end")
        capture.send_signal(signal.SIGSTOP)
        until_logged("has dropped", 1)
        capture.send_signal(signal.SIGCONT)
        until_logged("is connected", 2)
        time.sleep(4)  # for two keys
        self.assertIn("has not begun", lecture("list"))
        capture.kill()
        until_logged("has dropped", 2)
        lecture("start")
        self.present()
        until("the next lecture", lambda: "02 of lecture has begun" in lecture("list"))

    def test_a_wrong_passphrase_is_logged_as_json(self):
        relay = self.serve("relay", 1)
        port = int(self.config.read_text().rpartition("127.0.0.1:")[2].partition("?")[0])
        for server, url in ((relay, self.url("last-terms-phrase")), (self.encoders[1], self.url("a-wrong-one", port))):
            self.assertNotEqual(self.present(to=url).wait(), 0)
            until("the line", lambda server=server: "Incorrect passphrase" in server.log.read_text())
            for line in server.log.read_text().splitlines():
                self.assertIn("event", json.loads(line))

    def test_one_is_put_through_while_the_encoders_names_are_not_found(self):
        (hosts := self.folder / "hosts").write_text("127.0.0.1 localhost\n")
        (switch := self.folder / "nsswitch.conf").write_text("hosts: files\n")
        self.config.write_text(self.config.read_text().replace("'127.0.0.1:", "'localhost:"))
        script = 'mount --bind "$0" /etc/hosts && mount --bind "$1" /etc/nsswitch.conf && shift && exec "$@"'
        relay = self.serve("relay", 1, inside=("unshare", "-rm", "sh", "-c", script, hosts, switch))
        hosts.write_text("")
        until("a failed look-up", lambda: "encoder not found" in relay.log.read_text())
        self.present()
        self.await_sources("live")


if __name__ == "__main__":
    unittest.main()
