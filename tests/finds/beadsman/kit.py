"""Runs one find on the rigs of tests/operations."""

import os
import sys
import time
import unittest
from pathlib import Path

if len(sys.argv) > 1:
    os.environ["HOLDFAST"] = sys.argv[1]
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "operations"))

import calendar_test as calendars  # noqa: E402
import control_rig  # noqa: E402
import rig  # noqa: E402
import room_rig  # noqa: E402
import rooms_test as rooms  # noqa: E402

__all__ = ["CONTROL", "calendars", "control_rig", "main", "rig", "room_rig", "rooms", "time"]
CONTROL = os.environ.get("CONTROL") == "1"


def main(campus, play):
    """`play` gives whether all is right, and what came."""
    verdicts = []
    case = type("Find", (campus,), {"runTest": lambda self: verdicts.append(play(self))})
    unittest.TextTestRunner(verbosity=0).run(case())
    if not verdicts:
        sys.exit(2)
    is_right, words = verdicts[0]
    print("RIGHT:" if is_right else "BUG:", words)
    sys.exit(0 if is_right else 1)
