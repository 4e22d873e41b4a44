"""A run that does not fit in memory says so."""

import json
import unittest

from rig import HOLDFAST, SOURCE, ProcessTest

LIMIT_BYTES = 2_000_000 * 1024


class MemoryTest(ProcessTest):
    def test_a_simulation_past_the_limit_ends_with_a_message(self) -> None:
        scenario = json.loads((SOURCE / "scenarios/tree-1000.json").read_text())
        scenario["sites"][-1]["relays"][1] = 9999
        file = self.folder / "huge.json"
        file.write_text(json.dumps(scenario))
        for threads in (1, 4, 1000):
            with self.subTest(threads):
                output = self.run_to_end("prlimit", f"--as={LIMIT_BYTES}", HOLDFAST, "sim", file,
                                         "--threads", threads, code=2)
                self.assertIn("out of memory", output)


if __name__ == "__main__":
    unittest.main()
