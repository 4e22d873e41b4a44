"""A lecture's transcript outlasts restarts of every server, and not its lecture."""

import unittest

from doors_rig import AtTheDoors, Doors
from rig import HOLDFAST, ProcessTest, free_port, until


class TranscriptTest(AtTheDoors, ProcessTest):
    def test_it_outlasts_a_crash_of_every_server_and_goes_with_its_lecture(self):
        config, port = self.folder / "fleet.toml", free_port()
        self.doors = Doors("lecture", free_port(), None)
        config.write_text(f"""fleet = {{encoder = "127.0.0.1:{port}", secret = "{"s" * 32}"}}
            encoder = {{listen = "127.0.0.1:{port}", admin_listen = "127.0.0.1:{free_port()}"}}
            relays.1.listen = "127.0.0.1:{self.doors.relay}"\n""")

        def serve_and_say(text):
            servers = [self.start(HOLDFAST, *role, "--config", config) for role in (["encoder"], ["relay", "--id", 1])]
            self.run_to_end(HOLDFAST, "status", "--wait", 60, "--config", config)
            until("a caption", lambda: self.post("", text) == 202)
            return servers

        def is_stored(text):
            return self.start("grep", "-rqs", "--exclude=*.*", text, self.folder / "fleet.toml.state").wait() == 0

        servers = serve_and_say(b"Before the cut")
        until("the line to be stored", lambda: is_stored("Before the cut"))
        for server in servers:
            server.kill()
            server.wait()
        serve_and_say(b"After it")
        self.assertIn(b"Before the cut", self.doors.captions("", b"After it"))
        self.run_to_end(HOLDFAST, "lecture", "end", "--config", config)
        until("the lines to be gone", lambda: not is_stored("Before the cut"))


if __name__ == "__main__":
    unittest.main()
