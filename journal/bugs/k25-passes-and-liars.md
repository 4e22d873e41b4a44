# K25: a seat pass never expired, and a liar draws more than a seat

**Found by** reading the design of seats and of the rate controller.

**The pass (fixed).** It was a signature of its holder alone, so a changed client could come before newcomers for ever. The cores had no clock that outlasts an epoch.
A relay is now given the time of day, and signs the quarter of an hour into the pass. It accepts the last quarter and the next too, and renews the passes of its seats. The wire format is the same.
A connection that showed a valid pass keeps its place for as long as it stays open.

**Test.** `SeatPasses.ExpireUnlessTheirHolderGoesOnWatching`, in which the old pass reserved a seat.

**Cost.** A student who has had no seat for 15 to 30 minutes is a newcomer, and so is the holder of a pass of 0.4.0. Relays whose clocks differ by over 15 minutes may not honour each other's passes.

**The liar (open, `liar-draws-more`).** A viewer that claims loss and hides its rate draws 23 Mbit/s in `BadViewers.ThatHideTheirRateDrawNoMoreThanASeatReserves`, where its seat reserves 11.6.
The rate controller believes it up to 64 Mbit/s. A budget for each seat over some seconds would cure that, but must leave room for an honest viewer's key and catch-up. It was not tried, for lack of time to test it.
