# core1/02: a common frame that had stood for 8 s never moved again

**Found by** an independent test of the cores on real processes.

**How it showed.** After a fault had ended, every viewer played and none was a member, for good. A plain outage of 7.5 s could do it too.

**Cause.** A relay reports the oldest 16 spine frames after the common one. The encoder had given up all of those, so no report named a frame that it could declare.

**Fix.** Once the common frame is too old for a relay to have members, its guests have no say either. The relay abstains, the encoder declares its newest spine frame, and the guests are promoted as usual. It costs nothing.

**Test.** `CommonFrame.MovesAgainAfterAStopOfAnyLength`, whose common frame was 11 to 18 s old.
