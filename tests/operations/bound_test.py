"""The cap bounds what the live encoder makes of dense pages and scrolls, as OBS sends them."""

import json
import subprocess
import unittest

from rig import HOLDFAST, SOURCE, ProcessTest, write_small_scenario

CAP_BYTES_PER_S = 3.2e6 / 8
PLAYOUT_S = 0.24
# A frame's record is written a moment after the encoder has let it go.
RECORDING_S = 0.03


class BoundTest(ProcessTest):
    def test_a_link_of_the_caps_rate_brings_every_frame_within_the_playout_delay(self):
        subprocess.run([SOURCE / "bench/av1/make_lecture.py", self.folder / "lecture", "--seed", "4", "--seconds", "9",
                        "--only", "typing", "dense_slide", "reading"], check=True)
        file = write_small_scenario(self.folder, 9)
        scenario = json.loads(file.read_text())
        scenario["stream"]["max_mbps"] = CAP_BYTES_PER_S * 8e-6
        file.write_text(json.dumps(scenario))
        report, records = self.folder / "report.json", self.folder / "records"
        subprocess.run([HOLDFAST, "trial", file, "--input", self.folder / "lecture.ts", "--records", records,
                        "--report", report], check=False)
        violations = json.loads(report.read_text())["violations"]
        self.assertEqual([violations[check] for check in ("references", "checksums", "common")], [0, 0, 0])

        dump = subprocess.check_output([HOLDFAST, "dump", records, "--event", "made"], text=True)
        events = [json.loads(line) for line in dump.splitlines()]
        frames = [each for each in events if each.get("event") == "made" and "key" not in each["frame_kind"]]
        self.assertGreater(sum(frame["bytes"] > 40_000 for frame in frames), 2, "the dense pages were not coded")
        free_at = 0
        for frame in frames:
            self.assertLessEqual(frame["bytes"], CAP_BYTES_PER_S * PLAYOUT_S, frame)
            free_at = max(free_at, frame["t"]) + frame["bytes"] / CAP_BYTES_PER_S
            self.assertLess(free_at - frame["t"], PLAYOUT_S + RECORDING_S, frame)


if __name__ == "__main__":
    unittest.main()
