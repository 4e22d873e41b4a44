"""A presenter who can call only one address reaches both encoders through a relay."""

import signal
import re
import unittest

from rig import HOLDFAST, until
from split_fleet import PASSPHRASE, SplitFleetTest


class SplitSourceTest(SplitFleetTest):
    def test_the_lecture_outlasts_a_restart_of_the_presenter_and_of_each_encoder(self):
        encoders = {number: self.serve("encoder", number) for number in (1, 2)}
        relays = [self.serve("relay", number) for number in (1, 2, 3)]
        self.assertNotEqual(self.present("the-wrong-passphrase").wait(), 0)
        for stop in (signal.SIGINT, signal.SIGKILL):
            presenter = self.present()
            self.await_sources("live")
            presenter.send_signal(stop)
            self.await_sources("disconnected")
        self.present()
        self.await_sources("live")
        for _ in encoders:
            until("a standby that could take over", lambda: self.status(1)["well"] and self.status(2)["well"])
            leader = self.status(1)["encoder"]["leader"]
            encoders[leader].kill()
            encoders[leader].wait()
            until("the takeover", lambda: "Live, at" in self.status(3 - leader)["findings"][0]["text"]
                  and self.status(3 - leader)["encoder"]["leads"])
            self.assertEqual(self.status(3 - leader)["sound"]["state"], "heard")
            encoders[leader] = self.serve("encoder", leader)
        self.await_sources("live")
        relays[0].terminate()
        self.assertEqual(relays[0].wait(), 0)
        self.assertNotIn(PASSPHRASE, relays[0].log.read_text())

    def refusal(self, *arguments):
        return self.run_to_end(HOLDFAST, "relay", "--config", self.config, "--id", 1, *arguments, code=2)

    def test_the_presenter_and_the_relay_may_each_call_a_hosts_second_address(self):
        text = re.sub(r"srt://127.0.0.1:(\d+)\?mode=listener", r"srt://0.0.0.0:\1", self.config.read_text())
        self.config.write_text(re.sub(r"""('| listen = ")127.0.0.1:""", r"\g<1>127.0.0.3:", text))
        encoders = [self.serve("encoder", number) for number in (1, 2)]
        self.serve("relay", 1)
        self.present(to=self.url().replace("127.0.0.1", "127.0.0.2"))
        self.await_sources("live")
        self.assertIn("is called from 127.0.0.1 through 127.0.0.1", encoders[0].log.read_text())

    def test_it_listens_beyond_loopback_only_with_a_passphrase(self):
        self.config.write_text(self.config.read_text().replace(f'encoder.input_passphrase = "{PASSPHRASE}"', ""))
        self.assertIn("set a passphrase", self.refusal("--input", f"srt://0.0.0.0:{self.presenters_port}"))

    def test_both_ends_must_be_srt_listeners(self):
        self.assertIn("relay.input: it must be an SRT listener", self.refusal("--input", "demo"))
        self.config.write_text(self.config.read_text().rpartition("input =")[0])
        self.assertIn("encoder 2: it must be an SRT listener", self.refusal())


if __name__ == "__main__":
    unittest.main()
