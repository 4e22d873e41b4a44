"""A relay goes on while its files, or the reader of its output, stand still."""

import contextlib
import json
import os
import signal
import subprocess
import unittest

from rig import HOLDFAST, ProcessTest, free_port, get, until


class StallsTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.admin_port, self.fleet_port = free_port(), free_port()
        self.relay = [HOLDFAST, "relay", "--listen", "127.0.0.1:0", "--admin-listen", f"127.0.0.1:{self.admin_port}",
                      "--encoder", f"127.0.0.1:{self.fleet_port}"]

    def expect_to_attach_and_stop(self, relay):
        self.start(HOLDFAST, "encoder", "--listen", f"127.0.0.1:{self.fleet_port}")
        until("the relay to attach", lambda: get(self.admin_port, "/readyz")[0] == 200)
        self.assertTrue(json.loads(get(self.admin_port, "/status")[1])["attached"])
        relay.send_signal(signal.SIGINT)
        until("the relay to stop", lambda: relay.poll() == 0)

    def stall(self, file):
        """Whoever opens a FIFO waits for a writer, as on a share that has gone."""
        os.mkfifo(self.folder / "fifo")
        (self.folder / "fifo").rename(file)

    def test_the_certificate_and_the_config_cannot_be_read(self):
        chain, key, config = (self.folder / name for name in ("chain.pem", "key.pem", "fleet.toml"))
        self.run_to_end("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                        "-subj", "/CN=relay", "-out", chain, "-keyout", key)
        config.write_text("")
        relay = self.start(*self.relay, "--config", config, "--certificate", chain, "--private-key", key)
        self.assertIn("ready", relay.stdout.readline())
        self.stall(chain)
        self.stall(config)
        relay.send_signal(signal.SIGHUP)
        until("the relay to miss the encoder", lambda: "cut off from the encoder" in relay.log.read_text())
        self.expect_to_attach_and_stop(relay)

    def test_nobody_reads_its_output(self):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while os.write(writer, b"x"):
                pass
        os.set_blocking(writer, True)
        relay = self.enterContext(subprocess.Popen(self.as_packaged(self.relay), stdout=writer, stderr=writer))
        self.addCleanup(relay.kill)
        self.expect_to_attach_and_stop(relay)


if __name__ == "__main__":
    unittest.main()
