"""Viewers in modelled time, against relays toward which they cannot have addresses of their own."""

import json
import unittest

from rig import HOLDFAST, SecuredFleetTest, until, write_small_scenario

VIEWERS = 300


class ModelledSwarmTest(SecuredFleetTest):
    def test_they_start_with_a_file_each_and_become_members(self):
        for relay in self.relays:
            relay.kill()
        relays = [self.start(HOLDFAST, "relay", "--id", number, "--listen", "[::1]:0", "--admin-listen", "127.0.0.1:0",
                             env=self.environment()) for number in (13, 14)]
        places = ",".join(f"[::1]:{json.loads(relay.stdout.readline())['viewer_port']}" for relay in relays)
        path = write_small_scenario(self.folder, 600)
        scenario = json.loads(path.read_text())
        scenario["cohorts"][0].update(count=VIEWERS, joins=[{"from_s": 0, "to_s": 3, "count": 10},
                                                            {"from_s": 590, "to_s": 599, "count": VIEWERS - 10}])
        path.write_text(json.dumps(scenario))
        swarm = self.start("prlimit", f"--nofile={VIEWERS + 320}", HOLDFAST, "swarm", path, "--relay", places,
                           "--ticket", self.ticket(), "--viewer-time", "modelled")
        until("members", lambda: swarm.poll() is not None or self.status()["fleet"]["members"] == 10)
        self.assertIsNone(swarm.poll(), swarm.log.read_text())


if __name__ == "__main__":
    unittest.main()
