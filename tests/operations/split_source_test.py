"""A presenter who can call only one address reaches both encoders through a relay."""

import json
import signal
import unittest

from rig import HOLDFAST, ProcessTest, free_port, get, until

PASSPHRASE = "four-random-words-here"


class SplitSourceTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config = self.folder / "fleet.toml"
        self.presenters_port = free_port()
        self.admin_ports = {number: free_port() for number in (1, 2)}
        fleet = [f"127.0.0.1:{free_port()}" for _ in self.admin_ports]
        self.config.write_text(f"""
            fleet.encoder = {fleet}
            encoder.input_passphrase = "{PASSPHRASE}"
            relay.listen = "127.0.0.1:0"
            relays.1.input = "srt://127.0.0.1:{self.presenters_port}?mode=listener"
            relays.2 = {{}}
            relays.3 = {{}}""" + "".join(f"""
            [encoders.{number}]
            listen = "{fleet[number - 1]}"
            admin_listen = "127.0.0.1:{admin_port}"
            input = "srt://127.0.0.1:{free_port()}?mode=listener"
            """ for number, admin_port in self.admin_ports.items()))

    def serve(self, role, number):
        server = self.start(HOLDFAST, role, "--config", self.config, "--id", number)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def present(self, passphrase=PASSPHRASE):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=30",
                          "-f", "lavfi", "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", 60,
                          "-pix_fmt", "yuv420p", "-f", "mpegts",
                          f"srt://127.0.0.1:{self.presenters_port}?passphrase={passphrase}")

    def status(self, number):
        return json.loads(get(self.admin_ports[number], "/status")[1])

    def await_sources(self, state):
        until(f"both sources to be {state}", lambda: all(self.status(each)["source"] == state for each in (1, 2)))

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

    def test_it_listens_beyond_loopback_only_with_a_passphrase(self):
        self.config.write_text(self.config.read_text().replace(f'encoder.input_passphrase = "{PASSPHRASE}"', ""))
        self.assertIn("set a passphrase", self.refusal("--input", f"srt://0.0.0.0:{self.presenters_port}"))

    def test_both_ends_must_be_srt_listeners(self):
        self.assertIn("relay.input: it must be an SRT listener", self.refusal("--input", "demo"))
        self.config.write_text(self.config.read_text().rpartition("input =")[0])
        self.assertIn("encoder 2: it must be an SRT listener", self.refusal())


if __name__ == "__main__":
    unittest.main()
