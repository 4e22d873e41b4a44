"""Two encoders that listen for SRT, and a relay that copies the presenter's call to both."""

import json

from rig import HOLDFAST, ProcessTest, free_port, get, until

PASSPHRASE = "four-random-words-here"


class SplitFleetTest(ProcessTest):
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

    def serve(self, role, number, *arguments, inside=()):
        server = self.start(*inside, HOLDFAST, role, "--config", self.config, "--id", number, *arguments)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def url(self, passphrase=PASSPHRASE, port=None):
        return f"srt://127.0.0.1:{port or self.presenters_port}?passphrase={passphrase}"

    def present(self, passphrase=PASSPHRASE, to=None):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=30",
                          "-f", "lavfi", "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", 60,
                          "-pix_fmt", "yuv420p", "-f", "mpegts", "-y", to or self.url(passphrase))

    def status(self, number):
        return json.loads(get(self.admin_ports[number], "/status")[1])

    def await_sources(self, state):
        until(f"both sources to be {state}", lambda: all(self.status(each)["source"] == state for each in (1, 2)))
