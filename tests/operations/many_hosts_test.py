"""Rehearses the load test of bench/fleet on five hosts that are network namespaces. It needs root."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from rig import HOLDFAST, SOURCE

SAFETY = ("references", "checksums", "common", "key_frames", "merging")


class ManyHostsTest(unittest.TestCase):
    def test_a_brief_rehearsal_is_run_gathered_and_judged(self):
        self.rehearse()

    def test_each_of_several_lectures_is_watched(self):
        lectures = self.rehearse("--lectures", "2")["lectures"]
        self.assertEqual([lecture["frames_displayed"] > 0 for lecture in lectures.values()], [True, True])

    def rehearse(self, *flags):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        run = subprocess.run([SOURCE / "bench/fleet/rehearse.sh", folder, "5", "--brief",
                              "--viewers-per-relay", "16", "--stream-scale", "0.2", *flags],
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
        subprocess.run(["tar", "-xf", "excerpt.tar.xz"], cwd=folder, check=True)
        seats = subprocess.check_output([HOLDFAST, "dump", folder / "excerpt", "--event", "welcomed"], text=True)
        self.assertEqual(len({json.loads(line)["viewer"] for line in seats.splitlines()}), report["viewers"]["asked"])
        return report


if __name__ == "__main__":
    if os.geteuid() != 0:
        sys.exit(77)
    unittest.main()
