"""What `holdfast status` says of a hall, through a change of lectures, a copied file and a lost recorder."""

import json
import time
import unittest

from rig import HOLDFAST, ProcessTest, free_port, until


class HallStatusTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config, port = self.folder / "fleet.toml", free_port()
        self.config.write_text(f"""fleet = {{encoder = "127.0.0.1:{port}", secret = "{"s" * 32}"}}
            [relays.1]
            listen = "127.0.0.1:{free_port()}"
            [encoder]
            listen = "127.0.0.1:{port}"
            admin_listen = "127.0.0.1:{free_port()}"\n""")

    def add(self, text):
        self.config.write_text(self.config.read_text() + text)

    def serve(self, *arguments):
        server = self.start(HOLDFAST, *arguments, "--config", self.config)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def holdfast(self, *arguments, code=0):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code)

    def test_a_change_of_lectures_is_no_fault_of_a_link(self):
        self.add("".join(f"[relays.{number}]\n" for number in range(2, 7)))
        self.serve("encoder")
        for number in range(1, 7):
            self.serve("relay", "--id", number, "--listen", "127.0.0.1:0")
        for word in 3 * ("end", "start"):
            self.holdfast("status", "--wait", 60)
            self.holdfast("lecture", word)
            time.sleep(2)  # an outage is judged once the other relays have been heard
        self.assertNotIn("cut off", self.holdfast("status", "--wait", 60))

    def test_a_moved_encoder_serves_on_with_a_file_that_lacks_its_generation(self):
        plain = self.config.read_text()
        self.add(f'generation = 1\nreplaces = "127.0.0.1:{free_port()}"\n')
        encoder = self.serve("encoder")
        self.serve("relay", "--id", 1)
        self.holdfast("status", "--wait", 60)
        encoder.terminate()
        encoder.wait()
        self.config.write_text(plain)
        self.serve("encoder")
        self.assertEqual(json.loads(self.holdfast("status", "--json", "--wait", 60))["fleet"]["relays"], 1)

    def test_a_recorder_that_is_down_or_unfed_is_named(self):
        self.serve("encoder")
        relay = self.serve("relay", "--id", 1)
        self.holdfast("status", "--wait", 60)
        self.add(f'[recorders.1]\naddress = "127.0.0.1:{free_port()}"\nlisten = "127.0.0.1:{free_port()}"\n')
        self.assertIn("Recorder 1 does not answer", self.holdfast("status", code=1))
        self.serve("recorder", "--id", 1, "--dir", self.folder / "disk")
        until("its first figures", lambda: "Recorder 1 writes nothing" in self.holdfast("status", code=1))
        relay.kill()
        relay.wait()
        self.serve("relay", "--id", 1)
        self.holdfast("status", "--wait", 60)

    def test_a_recorder_that_fails_is_named(self):
        self.add(f'[recorders.1]\naddress = "127.0.0.1:{free_port()}"\nlisten = "127.0.0.1:{free_port()}"\n')
        self.serve("encoder")
        disk, mounted, file = (self.folder / name for name in ("disk", "mounted", "file"))
        mounted.mkdir()
        disk.symlink_to(mounted)
        file.touch()
        recorder = self.serve("recorder", "--id", 1, "--dir", disk)
        # In one step, or it could make the folder again.
        file.replace(disk)
        self.serve("relay", "--id", 1)
        until("its fault", lambda: "recorder failing" in recorder.log.read_text())
        until("that in the status", lambda: "Recorder 1 is failing" in self.holdfast("status", code=1))


if __name__ == "__main__":
    unittest.main()
