#!/usr/bin/env python3
"""A deletion is repeated once the recorder that missed it is back. The other's clock is 2 minutes fast.

CONTROL=1 gives it the right time.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.deleted_twice)
