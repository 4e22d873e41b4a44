"""Rehearses the load test of bench/fleet on a few hosts that are network namespaces. It needs root."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from rig import HOLDFAST, SOURCE

sys.path.append(str(SOURCE / "bench/fleet"))
from excuses import copy_with_excuses, find_excused  # noqa: E402
from faults import plan_faults  # noqa: E402

SAFETY = ("references", "checksums", "common", "key_frames", "merging")
BRIEF = ("--brief", "--viewers-per-relay", "16", "--stream-scale", "0.2")


class ManyHostsTest(unittest.TestCase):
    def test_a_brief_rehearsal_is_run_gathered_and_judged(self):
        self.rehearse(*BRIEF)

    def test_each_of_several_lectures_is_watched(self):
        lectures = self.rehearse(*BRIEF, "--lectures", "2")["lectures"]
        self.assertEqual([lecture["frames_displayed"] > 0 for lecture in lectures.values()], [True, True])

    def test_a_scenario_runs_with_its_viewers_on_hosts_of_their_own(self):
        scenario = json.loads((SOURCE / "scenarios/lecture-small.json").read_text())
        cohort = {"name": "class", "link": "wired", "count": 44, "relays": [0, 1],
                  "joins": [{"from_s": 1, "to_s": 6, "count": 44}]}
        events = [{"at_s": 10, "kind": "kill", "who": {"relay_ids": [1]}, "for_s": 1, "state": "stale", "stale_s": 5},
                  {"at_s": 14, "kind": "partition", "who": {"relays": [0, 1], "pick": 1}, "for_s": [0.2, 0.4],
                   "peer": {"role": "other_servers"}, "effect": "drop", "direction": "in",
                   "repeat": {"every_s": 3, "until_s": 18}}]
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "scenario.json"
        file.write_text(json.dumps(scenario | {
            "duration_s": 22, "sites": [scenario["sites"][0] | {"relays": [0, 1], "max_viewers": 60}],
            "cohorts": [cohort], "events": events, "checks": {"refusals": "none", "key_free_s": []}}))
        self.rehearse("--scenario", file, hosts=6, viewer_hosts=2)
        self.assertEqual(copy_with_excuses(self.folder / "records", ["192.0.2.6"], self.folder / "copy"), 0.5)
        subprocess.run([HOLDFAST, "check", self.folder / "copy", "--report", self.folder / "half.json"],
                       capture_output=True)
        half = json.loads((self.folder / "half.json").read_text())
        self.assertEqual([link["frames_displayed"] > 0 for link in half["links"].values()], [True, True])
        self.assertEqual(half["judged"]["checksums"],
                         json.loads((self.folder / "report.json").read_text())["judged"]["checksums"])

    def test_only_a_late_or_robbed_host_of_viewers_that_was_not_flooded_is_excused(self):
        def host(name, role="viewer", late_ms=20, stolen=5, packets=(10,) * 60):
            return {"host": name, "role": role, "swarm_late_ms": late_ms, "swarm_late_at_s": 30, "present": [9] * 60,
                    "seconds": [{"stolen_pct": stolen, "in_kilopackets": each} for each in packets]}

        behind = [host("late", late_ms=100), host("robbed", stolen=25), host("relay", "relay", late_ms=900, stolen=60),
                  host("flooded", late_ms=300, packets=(14,) * 60),
                  host("flooded just then", late_ms=300, packets=(10,) * 28 + (30,) * 2 + (10,) * 30)]
        self.assertEqual(find_excused([host("calm"), host("nearly", late_ms=99), *behind]), ["late", "robbed"])
        self.assertEqual(find_excused(behind), [])
        flood = (10,) * 25 + (20,) * 10 + (10,) * 25
        self.assertEqual(find_excused([host("on time", packets=flood), host("late", late_ms=300, packets=flood)]), [])

    def test_a_fault_that_hosts_cannot_cause_is_refused_by_name(self):
        with self.assertRaisesRegex(SystemExit, r"events\[0\]: .* `degrade`"):
            plan_faults({"events": [{"at_s": 1, "kind": "degrade", "who": {"relay_ids": [0]}, "for_s": 1}]}, 1)

    def rehearse(self, *flags, hosts=5, viewer_hosts=0):
        self.folder = folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        run = subprocess.run([SOURCE / "bench/fleet/rehearse.sh", folder, str(hosts), *flags],
                             env=os.environ | {"VIEWER_HOSTS": str(viewer_hosts)},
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
