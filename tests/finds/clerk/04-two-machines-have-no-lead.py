#!/usr/bin/env python3
"""sacrist/01 on a campus of two machines, of which recorder 1's is 2 minutes fast.

CONTROL=1 gives it the right time.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.two_machines)
