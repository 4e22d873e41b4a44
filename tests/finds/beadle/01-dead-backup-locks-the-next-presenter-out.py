#!/usr/bin/env python3
"""After `lecture end`, a hall's first output hangs up, and its backup at another address is killed.

The next presenter then calls from the first address. CONTROL=1 lets the backup hang up too.
"""
from outputs import CONTROL, Hall, main, one_round


def body(folder):
    came = one_round(Hall(folder, encoder=1), "first.bye-second." + ("bye" if CONTROL else "crash"))
    return came == "red", f"expected the next presenter (red); a student of the next class is shown {came}"


main(body)
