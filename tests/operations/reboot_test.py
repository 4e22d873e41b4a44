"""What `status` says after a power cut that the presenter does not come back from."""

import re
import unittest

from rig import HOLDFAST, ProcessTest, free_port, until


class RebootTest(ProcessTest):
    def holdfast(self, *arguments, code=0):
        return self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code)

    def boot(self, *encoder_arguments):
        return [self.start(HOLDFAST, "encoder", "--config", self.config, *encoder_arguments),
                self.start(HOLDFAST, "relay", "--config", self.config, "--id", 1)]

    def cut_power_in_mid_lecture(self, more_settings=""):
        self.config, encoder = self.folder / "fleet.toml", f"127.0.0.1:{free_port()}"
        self.config.write_text(f"""
            fleet = {{encoder = "{encoder}", secret = "{"s" * 32}"}}
            encoder = {{listen = "{encoder}", admin_listen = "127.0.0.1:{free_port()}"}}
            relays.1.listen = "127.0.0.1:0"
        """)
        servers = self.boot()
        self.holdfast("status", "--wait", 60)
        until("the lecture", lambda: "has begun" in self.holdfast("lecture", "list"))
        until("both disks", lambda: len(list((self.folder / "fleet.toml.state").glob("*.plan"))) == 2)
        for server in servers:
            server.kill()
            server.wait()
        with self.config.open("a") as config:
            config.write(more_settings)
        self.boot("--input", f"srt://127.0.0.1:{free_port()}?mode=listener")

    def test_the_relay_that_copies_the_source_is_named_if_it_stays_down(self):
        self.cut_power_in_mid_lecture(f'relays.2.input = "srt://127.0.0.1:{free_port()}?mode=listener"')
        self.assertRegex(self.holdfast("status", "--wait", 8, code=1), r"source +bad .*Relay 2, which copies it")

    def test_a_lecture_that_had_begun_is_a_fault_until_it_is_ended(self):
        self.cut_power_in_mid_lecture()
        self.assertRegex(self.holdfast("status", "--wait", 8, code=1),
                         re.compile(r"source +bad +The lecture has begun.*1 relay attached", re.S))
        self.holdfast("lecture", "end")
        self.holdfast("status", "--wait", 60)


if __name__ == "__main__":
    unittest.main()
