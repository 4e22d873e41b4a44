#!/usr/bin/env python3
"""The only recorder's disk is full for 50 s, and it is restarted after 25 of them."""
import sys

from absences import body
from rig import CONTROL, main

sys.argv.append("fill")
main(lambda folder: body(folder, "none" if CONTROL else "restart"))
