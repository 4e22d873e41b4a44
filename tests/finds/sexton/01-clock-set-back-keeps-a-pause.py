#!/usr/bin/env python3
"""A lone recorder takes a pause while cut off, and restarts in a new epoch with a slow clock. See pauses.py."""
import sys

sys.dont_write_bytecode = True
from pauses import judge, main, set_back  # noqa: E402

main(lambda folder: judge(folder, set_back))
