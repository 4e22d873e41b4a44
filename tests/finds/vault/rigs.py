"""Finds the kits of other tests, in the checkout of the program that was given, or beside this folder."""
import os
import sys
from pathlib import Path


def use(*areas):
    """PROGRAM names another release's `holdfast`, to be tried with this checkout's kits. Gives FAULT."""
    if len(sys.argv) == 2:
        sys.argv[1:] = [os.environ.get("PROGRAM", sys.argv[1]), sys.argv[1], os.environ.get("FAULT", "")]
    for root in (Path(sys.argv[2]).resolve().parents[1] / "tests/finds", Path(__file__).absolute().parents[1]):
        sys.path += [str(root / area) for area in areas]
    return sys.argv[3]
