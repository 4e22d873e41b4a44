# An empty fleet said that it was full

**Found by** [an independent test of the core](core9-01-empty-fleet-stays-full.md) (K22).

**How it showed.** After a class that filled the fleet had vanished, a newcomer was refused for up to 43 s.

**Cause.** Seats are held for 35 s more while a relay hears nobody for over a second, since the fault may be its own. A refused newcomer is heard about once a second, so each late or lost hello passed for such a fault.

**Fix.** Once it has heard somebody at least every 5 s for over 5 s, with no sign of any watcher, those silences no longer count. The missing have then had their usual 5 s to be heard.

**Tests.** `AFullClassThatVanishes.LeavesASeatToANewcomerWhoKeepsAsking`: a newcomer with a lossy uplink waits 15 s at one relay and 19 s at three, and 28 s without the fix. `AReservation.IsNotKeptAliveByANewcomerWhoKeepsAsking` now allows 9 s, and not 40. On real processes a far newcomer with 8% loss waited 26, 50 and 55 s before, and 20 s in each of three runs after, read in steps of 5 s.

**Wrong guesses.** We first took it for impossible, since a class that has gone looks like one that is cut off. But the long hold is for a fault of the relay, which the newcomer disproves. The first test had no loss, and passed without the fix.

**What stays.** A silent viewer keeps its seat for about 10 s, and then a reservation for 5 s, as [Seats](../rules-of-0.7.0.md#seats) promises.

**Cost.** A class behind one dead link now loses its seats to newcomers from elsewhere after that time, as it always did if one classmate stayed connected.
