#!/usr/bin/env python3
"""The recorder that deleted is replaced while the lecture is still paused.

CONTROL=1 keeps it. FAULT=ended replaces it after the end.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.retired_in_the_pause)
