"""Prints each case of this folder's tests as FILE.CLASS.METHOD, for ctest. A file that does not load is just FILE."""

import importlib
import unittest
from pathlib import Path


def cases_of(module):
    return [f"{name}.{method}" for name, each in vars(module).items()
            if isinstance(each, type) and issubclass(each, unittest.TestCase)
            for method in unittest.defaultTestLoader.getTestCaseNames(each)]


for file in sorted(Path(__file__).parent.glob("*_test.py")):
    name = file.stem.removesuffix("_test")
    try:
        cases = cases_of(importlib.import_module(file.stem))
    except Exception:  # Running the file will show it.
        cases = []
    print(*[f"{name}.{case}" for case in cases] or [name], sep="\n")
