"""Finds the kits of other tests, in the checkout of the program that was given."""
import os
import sys
from pathlib import Path


def use(area):
    """PROGRAM names another release's `holdfast`, to be tried with this checkout's kits."""
    if len(sys.argv) == 2:
        sys.argv[1:] = [os.environ.get("PROGRAM", sys.argv[1]), sys.argv[1], os.environ.get("FAULT", "")]
    sys.path.insert(0, str(Path(sys.argv[2]).resolve().parents[1] / "tests/finds" / area))
    return sys.argv[3]
