"""The installed program needs nothing from the checkout."""

import json
import os
import re
import shutil
import signal
import unittest
from pathlib import Path

from rig import HOLDFAST, SOURCE, ProcessTest, free_port, get, write_small_scenario

CODECS = r"lib(av[a-z]+|sw[a-z]+|aom|dav1d|opus|cairo)\.so"


class InstallTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.run_to_end("cmake", "--install", HOLDFAST.parent, "--prefix", self.folder)
        self.program = self.folder / "bin/holdfast"

    def test_its_version_heads_the_changelog(self):
        version = self.run_to_end(self.program, "--version").split()[1]
        changelog = (self.folder / "share/doc/holdfast/CHANGELOG.md").read_text()
        self.assertEqual(re.search(r"^## (\S+)", changelog, re.M)[1], version)

    def test_the_patent_licence_goes_with_the_codecs_and_with_the_player(self):
        licence = (self.folder / "share/doc/holdfast/patents.libaom-and-dav1d").read_text()
        self.assertRegex(licence, r"(?s)^Alliance for Open Media Patent License 1.0\n.*\n2.12. Specification")
        relay = self.start(self.program, "relay", "--listen", "127.0.0.1:0", "--encoder", f"127.0.0.1:{free_port()}")
        notices = get(json.loads(relay.stdout.readline())["viewer_port"], "/licenses.txt")[1]
        self.assertIn(licence, notices)
        for notice in (self.folder / "share/doc/holdfast").glob("copyright*"):
            if notice.suffix != ".libaom":
                self.assertIn(notice.read_text(), notices)

    def test_a_build_that_could_fetch_nothing_goes_on_but_cannot_be_packaged(self):
        for client in ("npm", "apt-get"):
            (self.folder / client).symlink_to(shutil.which("false"))
        offline = os.environ | {"PATH": f"{self.folder}:{os.environ['PATH']}"}
        build = self.folder / "offline"
        self.run_to_end("cmake", "-S", SOURCE, "-B", build, "-G", "Ninja", "-DBUILD_TESTING=OFF", env=offline)
        refusal = " ".join(self.run_to_end("cpack", cwd=build, code=1).split())
        self.assertRegex(refusal, "cannot be packaged: libaom .* dav1d .* the player's decoder of sound")
        self.assertEqual(list(build.glob("*.deb")), [])

    def test_a_relays_host_needs_few_libraries_and_no_codec(self):
        host = self.folder / "relay-host"
        self.run_to_end("cmake", "--install", HOLDFAST.parent, "--prefix", host, "--component", "relay")
        self.assertEqual(sorted(file.name for file in (host / "bin").iterdir()), ["holdfast", "holdfast-relay"])
        self.assertNotRegex(self.run_to_end("ldd", host / "bin/holdfast"), CODECS)
        self.assertRegex(self.run_to_end("ldd", self.folder / "bin/holdfast-encoder"), CODECS)

        relay = self.start(host / "bin/holdfast", "relay", "--listen", "127.0.0.1:0",
                           "--encoder", f"127.0.0.1:{free_port()}")
        self.assertEqual(json.loads(relay.stdout.readline())["ready"], "relay")
        libraries = set(re.findall(r"[^/]+\.so[.\d]*$", Path(f"/proc/{relay.pid}/maps").read_text(), re.M))
        self.assertIn("libc.so.6", libraries)
        self.assertLessEqual(len(libraries), 30, libraries)
        self.assertNotRegex(" ".join(libraries), CODECS)

        self.assertRegex(self.run_to_end(host / "bin/holdfast", "--help"), r"(?s)doctor.*encoder.*relay.*sim")
        self.assertIn("in the package holdfast", self.run_to_end(host / "bin/holdfast", "encoder", code=2))

    def test_it_runs_the_demo(self):
        demo = self.start(self.program, "demo", cwd="/")
        pages = set()
        for line in demo.stdout:
            if port := re.search(r"http://127.0.0.1:(\d+)/", line):
                pages.add(re.search(r"<title>(.*)</title>", get(int(port[1]), "/")[1])[1])
            if len(pages) == 2:
                break
        self.assertIn("Holdfast campus", pages, demo.log.read_text())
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
