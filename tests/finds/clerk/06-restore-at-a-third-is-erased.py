#!/usr/bin/env python3
"""A backup from before a deletion is put on a recorder that never had the recording, with `cp -an`.

CONTROL=1 uses `cp -a`.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.restored_at_a_third)
