#!/usr/bin/env python3
"""`recording delete` for a lecture that is being recorded, while one recorder has missed the end of a pause.

CONTROL=1 cuts that recorder from one relay instead.
"""
import sys

sys.dont_write_bytecode = True
import deletions  # noqa: E402

deletions.main(deletions.refused)
