"""A swarm that has begun does not run out of open files."""

import json
import unittest

from known_issue import known_issue
from rig import HOLDFAST, PATIENCE_S, SecuredFleetTest, write_small_scenario

VIEWERS, RELAYS = 150, 8


class SwarmFilesTest(SecuredFleetTest):
    @known_issue("swarm-out-of-files", "Too many open files", sometimes=True)
    def test_the_files_that_it_asks_for_are_enough_for_viewers_who_search(self):
        self.relays += [self.serve("relay", "--id", number) for number in range(13, 11 + RELAYS)]
        self.encoder.kill()
        path = write_small_scenario(self.folder, 10)
        scenario = json.loads(path.read_text())
        scenario["sites"][0]["relays"] = [0, RELAYS - 1]
        scenario["cohorts"][0].update(count=VIEWERS, joins=[{"from_s": 0, "to_s": 1, "count": VIEWERS}])
        path.write_text(json.dumps(scenario))
        relays = ",".join(f"127.0.0.1:{relay.ports['viewer_port']}" for relay in self.relays)
        swarm = self.start("prlimit", f"--nofile={3 * VIEWERS + 256}", HOLDFAST, "swarm", path, "--relay", relays,
                           "--ticket", self.ticket())
        self.assertIn("start_us", swarm.communicate(timeout=5 * PATIENCE_S)[0] + swarm.log.read_text())
        self.assertNotIn("Too many open files", swarm.log.read_text())


if __name__ == "__main__":
    unittest.main()
