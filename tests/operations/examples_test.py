"""The scenario in docs/scenarios.md does what the page says."""

import json
import re
import unittest

from rig import HOLDFAST, SOURCE, ProcessTest


class ExamplesTest(ProcessTest):
    def test_the_first_scenario_holds_through_the_death_of_a_relay(self):
        text = re.search(r"```json\n(.*?)```", (SOURCE / "docs/scenarios.md").read_text(), re.S)[1]
        (self.folder / "first.json").write_text(text)
        self.run_to_end(HOLDFAST, "sim", "first.json", "--report", "report.json", cwd=self.folder)
        report = json.loads((self.folder / "report.json").read_text())
        self.assertEqual(report["viewers"]["admitted"], 20)
        self.assertTrue(report["all"]["worst_failovers"])


if __name__ == "__main__":
    unittest.main()
