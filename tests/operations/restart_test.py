"""A lone encoder of real AV1 restarts under its viewers."""

import json
import subprocess
import unittest

from rig import HOLDFAST, ProcessTest, write_small_scenario


class RestartTest(ProcessTest):
    def test_it_goes_on_from_a_checkpoint_with_no_shared_key(self):
        file = write_small_scenario(self.folder, 20)
        kill = {"at_s": 14, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.5, "state": "wiped"}
        file.write_text(json.dumps(json.loads(file.read_text()) | {"events": [kill]}))
        report, records = self.folder / "report.json", self.folder / "records"
        subprocess.run([HOLDFAST, "trial", file, "--input", "lavfi:testsrc2=s=320x180", "--records", records,
                        "--report", report], check=False)
        violations = json.loads(report.read_text())["violations"]
        self.assertEqual([violations[check] for check in ("references", "checksums", "key_frames")], [0, 0, 0])

        def kinds(name):
            dump = subprocess.check_output([HOLDFAST, "dump", records, "--event", name], text=True)
            return [each["frame_kind"] for each in map(json.loads, dump.splitlines())
                    if each.get("event") == name and each["t"] > kill["at_s"]]

        self.assertEqual(kinds("verified")[0], "checkpoint")
        self.assertEqual(set(kinds("confirmed")) - {"anchor"}, {"inner", "spine"})


if __name__ == "__main__":
    unittest.main()
