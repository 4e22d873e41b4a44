"""The installed program needs nothing from the checkout."""

import json
import re
import signal
import unittest

from rig import HOLDFAST, ProcessTest, get, write_small_scenario


class InstallTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.run_to_end("cmake", "--install", HOLDFAST.parent, "--prefix", self.folder)
        self.program = self.folder / "bin/holdfast"

    def test_its_version_heads_the_changelog(self):
        version = self.run_to_end(self.program, "--version").split()[1]
        changelog = (self.folder / "share/doc/holdfast/CHANGELOG.md").read_text()
        self.assertEqual(re.search(r"^## (\S+)", changelog, re.M)[1], version)

    def test_it_runs_the_demo(self):
        demo = self.start(self.program, "demo", cwd="/")
        pages = set()
        for line in demo.stdout:
            if port := re.search(r"http://127.0.0.1:(\d+)/", line):
                pages.add(re.search(r"<title>(.*)</title>", get(int(port[1]), "/")[1])[1])
            if len(pages) == 2:
                break
        self.assertIn("Holdfast fleet", pages, demo.log.read_text())
        demo.send_signal(signal.SIGINT)
        demo.wait()

    def test_it_runs_a_trial(self):
        report_file = self.folder / "report.json"
        scenario = write_small_scenario(self.folder, 12)
        trial = self.start(self.program, "trial", scenario, "--report", report_file, cwd=self.folder)
        trial.communicate()
        # A busy machine may miss the checks of timing.
        self.assertIn(trial.returncode, (0, 1), trial.log.read_text())
        report = json.loads(report_file.read_text())
        self.assertGreater(report["all"]["frames_displayed"], 0)
        for check in ("references", "checksums", "key_frames", "merging"):
            self.assertEqual(report["violations"][check], 0, check)


if __name__ == "__main__":
    unittest.main()
