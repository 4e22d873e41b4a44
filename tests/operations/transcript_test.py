"""A lecture's transcript outlasts restarts of every server, and not its lecture."""

import json
import time
import unittest

from doors_rig import AtTheDoors, Doors
from pool_rig import PoolRig
from rig import HOLDFAST, ProcessTest, free_port, get, until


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


class OnACampus(AtTheDoors, PoolRig):
    def test_lines_from_before_recording_began_wait_for_the_campuss_time(self):
        """Recording may have begun while the relay was down, and a wrong clock would date them after that."""
        lecture, ticket = self.book("hall-a", 0, 3600, "--input", "test")
        self.until_pair(lecture)
        token = self.api(f"/lectures/{lecture}/keys", "")["caption_token"]
        state = self.folder / "hosts.toml.state"
        until("its stored bulletin", lambda: b"hall-a" in (state / "relay-1.bulletin").read_bytes())
        self.kill(self.control)
        self.kill(self.relays[1])
        line = {"id": 1, "after": 0, "posted_us": time.time_ns() // 1000, "campus_time": True, "text": "Private"}
        (state / "relay-1.transcripts").mkdir(exist_ok=True)
        (state / "relay-1.transcripts" / lecture).write_text(json.dumps(line) + "\n")
        self.serve_relay(1)
        until("its readiness", lambda: get(self.admin_port[1], "/readyz")[0] == 200)
        self.until_door(ticket, "open")
        self.doors = Doors("hall-a", self.viewer_port[1], None)
        until("a caption", lambda: self.post(token, b"Public") == 202)
        self.assertNotIn(b"Private", self.doors.captions(ticket, b"Public"))
        self.serve_control()
        self.doors.captions(ticket, b"Private")


if __name__ == "__main__":
    unittest.main()
