#!/usr/bin/env python3
"""A lone recorder dies 12 s before a last pause. The relays restart in the pause, and then it returns.

CONTROL=1 spares the relays.
"""
import sys

from ends import body, main, sites

sys.argv[2:] = ("1 8 kill:recorder 12 off 2 " + "kill:relay start:relay " * (not sites.CONTROL)
                + "4 start:recorder 14 end 20").split()
main(body)
