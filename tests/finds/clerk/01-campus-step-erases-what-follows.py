#!/usr/bin/env python3
"""All clocks go back 2 minutes after the recorder that deleted in a pause has stopped.

CONTROL=1 leaves the step out. AHEAD=-120 steps forward.
"""
import cases
from kit import upkeep as kit

kit.main(cases.Run, cases.set_back_erases)
