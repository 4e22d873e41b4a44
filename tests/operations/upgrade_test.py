"""What dashboards and scripts took from release 0.3.0 is still there. The samples in 0.3.0/ are its output."""

import re
import unittest

from rig import SOURCE, SecuredFleetTest, until

SAMPLES = SOURCE / "tests/operations/0.3.0"


def series_in(metrics):
    """Each metric's type, and each series with the names of its labels."""
    lines = (line for line in metrics.splitlines() if not line.startswith("# HELP"))
    return {line if line.startswith("#") else re.sub(r'="[^"]*"| \S+$', "", line) for line in lines}


class UpgradeTest(SecuredFleetTest):
    def test_every_metric_keeps_its_name_its_type_and_its_labels(self):
        self.watch()
        for role, server in (("encoder", self.encoder), ("relay", self.relays[0])):
            old = series_in((SAMPLES / f"{role}.metrics").read_text())
            self.assertGreater(len(old), 50)
            until("the fleet's figures", lambda: "holdfast_fleet_relay_seats{" in self.admin(self.encoder, "/metrics"))
            self.assertEqual(old - series_in(self.admin(server, "/metrics")), set())

    def test_every_command_keeps_its_flags(self):
        for line in (SAMPLES / "flags.txt").read_text().splitlines():
            command, *flags = line.split()
            now = re.findall(r"--[a-z0-9-]+", self.holdfast(command, "--help"))
            # The changelog says that this one is gone.
            self.assertEqual(set(flags) - set(now) - {"--save-versions"}, set(), command)


if __name__ == "__main__":
    unittest.main()
