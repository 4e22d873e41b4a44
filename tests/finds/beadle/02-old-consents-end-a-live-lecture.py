#!/usr/bin/env python3
"""Control is down, and a lecture runs over, with one dropout of 4 s. Later a relay and the leader are split off.

CONTROL=1 leaves the dropout out.
"""
from overruns import CONTROL, main, overrun

main(lambda folder: overrun(folder, 0 if CONTROL else 4, "leader"))
