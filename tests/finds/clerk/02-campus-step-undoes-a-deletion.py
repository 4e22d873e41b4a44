#!/usr/bin/env python3
"""All clocks go back 2 minutes while the recorder that missed a deletion is down.

CONTROL=1 leaves the step out.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.set_back_undoes)
