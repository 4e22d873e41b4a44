"""Runs one case on the operator's test rigs, and exits as tests/finds/README.md says."""

import os
import sys
import unittest
from pathlib import Path

os.environ["HOLDFAST"] = sys.argv[1]
sys.path.append(str(Path(__file__).resolve().parents[2] / "operations"))
IS_CONTROL = os.environ.get("CONTROL") == "1"

from off_the_record_test import WithOneCourse  # noqa: E402
from rig import until  # noqa: E402

__all__ = ["IS_CONTROL", "WithOneCourse", "run", "until"]


def run(case):
    """Its method `shows` says whether the bug does."""
    shown = []
    case.runTest = lambda self: shown.append(self.shows())
    unittest.TextTestRunner().run(case())
    sys.exit(int(shown[0]) if shown else 2)
