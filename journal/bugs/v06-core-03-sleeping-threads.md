# Sleeping threads hid an overload

**Found by** an independent test of the core.

**How it showed.** A relay of four threads lost CPU, logged 150 viewers on 504 seats, and thinned their frames beside two empty relays.

**Cause.** A seat never changes its thread, but the excess was counted against the seats of all threads.

**Fix.** Each thread's own excess counts too, and those viewers are the first who are asked to move. The relay's own free seats no longer count as places to move to.

**Test.** `Workers.OneThatLosesItsCpuMovesItsExcessThoughTheOthersSleep`.

**Cost.** They move to other relays, even if another thread of their own has room.
