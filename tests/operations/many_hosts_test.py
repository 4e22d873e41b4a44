"""Rehearses the load test of bench/fleet on five hosts that are network namespaces. It needs root."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from rig import SOURCE

SAFETY = ("references", "checksums", "common", "key_frames", "merging")


class ManyHostsTest(unittest.TestCase):
    def test_a_brief_rehearsal_is_run_gathered_and_judged(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        run = subprocess.run([SOURCE / "bench/fleet/rehearse.sh", folder, "5", "--brief", "--relays-per-host", "2",
                              "--viewers-per-relay", "8", "--stream-scale", "0.2"],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600)
        self.assertTrue((folder / "report.json").exists(), run.stdout)
        self.assertNotIn("FAILED: 192.0.2", run.stdout)
        report = json.loads((folder / "report.json").read_text())
        self.assertGreater(report["viewers"]["asked"], 40)
        self.assertEqual(report["viewers"]["admitted"], report["viewers"]["asked"])
        self.assertEqual(len((folder / "faults.jsonl").read_text().splitlines()), 3)
        # The other checks are of timing, which a machine that runs other tests cannot promise.
        for check in SAFETY:
            self.assertGreater(report["judged"][check], 0, check)
            self.assertEqual(report["violations"][check], 0, run.stdout)


if __name__ == "__main__":
    if os.geteuid() != 0:
        sys.exit(77)
    unittest.main()
