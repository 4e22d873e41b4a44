#!/usr/bin/env python3
"""A paused recording is deleted while one recorder's disk hangs, and recording is turned on again.

CONTROL=1 leaves the disk well.
"""
import sys

sys.dont_write_bytecode = True
import deletions  # noqa: E402

deletions.main(deletions.hung_in_a_pause)
