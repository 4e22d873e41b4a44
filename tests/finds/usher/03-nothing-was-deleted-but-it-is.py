#!/usr/bin/env python3
"""A recording is deleted while its only recorder's disk hangs.

CONTROL=1 leaves the disk well. With `syncs` only its syncs hang.
"""
import sys

sys.dont_write_bytecode = True
import deletions  # noqa: E402

deletions.main(deletions.nothing_was_deleted)
