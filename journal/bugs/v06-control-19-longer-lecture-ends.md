# A lecture that was made longer ended, and came back dead

**Found by** a review of the design, and an independent test of the control service.

**How it showed.** A change that was confirmed half a second before `until` did not hold. Two minutes later the lecture opened again under its id, and no relay served it.

**Cause.** A bulletin was stored with no check that its bookings were still current, and an end by time was never stored in the booking.

**Fix.** One transaction checks the bookings' revision, steers again if that has changed, stores the bulletin, and marks what it ends. Merely refusing such a bulletin would let a run of bookings starve steering.

**Tests.** `KeptChanges.AnEndByTimeIsStoredAndNoSlowClockUndoesIt`, and the lecture that is made longer in `operations.kept_changes`.
