"""Runs a find on the rigs of tests/operations, and gives the exit codes of ../README.md."""

import os
import sys
import unittest
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
if len(sys.argv) > 1:
    os.environ["HOLDFAST"] = sys.argv[1]
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "operations"))


def main(rig):
    """Its method `find` gives whether all is right, and what came."""
    verdicts = []

    class Find(rig):
        def runTest(self):
            verdicts.append(self.find())
    unittest.TextTestRunner().run(Find())
    if not verdicts:
        sys.exit(2)
    [(is_right, words)] = verdicts
    print("right:" if is_right else "BUG:", words)
    sys.exit(0 if is_right else 1)
