# K25: a seat pass never expired, and a liar draws more than a seat

**Found by** reading the design of seats and of the rate controller.

**The pass (fixed).** It was a signature of its holder alone, so a changed client could come before newcomers for ever. The cores had no clock that outlasts an epoch.
A relay is now given the time of day, and signs the quarter of an hour into the pass. It accepts the last quarter and the next too, and renews the passes of its seats. The wire format is the same.
A connection that showed a valid pass keeps its place for as long as it stays open.

**Test.** `SeatPasses.ExpireUnlessTheirHolderGoesOnWatching`, in which the old pass reserved a seat.

**Cost.** A student who has had no seat for 15 to 30 minutes is a newcomer, and so is the holder of a pass of 0.4.0. Relays whose clocks differ by over 15 minutes may not honour each other's passes.

**The liar (fixed).** A viewer that claims loss and hides its rate drew 23 Mbit/s in `BadViewers.ThatHideTheirRateDrawNoMoreThanASeatReserves`, where its seat reserves 11.6. The rate controller believed it up to 64 Mbit/s.
Each seat now has an allowance. A frame that is new to it earns 1.4 times its bytes, so an honest replay pays for itself. All else comes from a reserve of 12 MB, which refills at 0.35 times the cap and follows the seat to a new connection.
At the cap that is 1.75 times the cap, which is what a lossy viewer's seat reserves.

**What failed.** At first a frame was new only if its id was the highest yet. Inner frames are begun after later spine frames, so they earned nothing, and honest viewers at the cap fell to 23 frames a second (`Seats.AFullLinkServesTheStreamsCapAsWellAsARoomyOne`).

**Cost.** A viewer that loses over about 35% for long, with the stream at its cap, is sent fewer frames. Each new seat has a new reserve, so a player that leaves and joins without end is bounded only as a crowd of joiners is.
