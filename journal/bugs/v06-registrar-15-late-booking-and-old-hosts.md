# An ingest host of 0.6.0 refused the call of a lecture that had just opened

**Found by** an independent test of control. Giving a lost booking its id back had brought it in.

**How it showed.** A lecture was booked five minutes after its start, and its hall's call was refused.

**Cause.** Such a booking gets the id of its start. Until its next bulletin, a host of 0.6.0 takes an id that old for ended.

**Fix.** While such a host is heard, a late booking gets an id of the present.

**Test.** `KeptChanges.ALateBookingGetsNoIdThatAHostOfTheLastReleaseTakesForEnded`.

**Cost.** Until the last host is upgraded, a booking that a restore has lost keeps its links only if it is made again before its start, as under 0.6.0.
