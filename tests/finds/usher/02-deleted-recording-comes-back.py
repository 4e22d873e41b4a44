#!/usr/bin/env python3
"""A paused recording is deleted while one recorder is down, and the lecture ends before that is back.

CONTROL=1 leaves that recorder up. With `kill` it is killed, and not stopped.
"""
import sys

sys.dont_write_bytecode = True
import deletions  # noqa: E402

deletions.main(deletions.missed_in_a_pause)
