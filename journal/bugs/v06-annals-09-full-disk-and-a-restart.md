# A lone recorder that restarted with a full disk lost what had waited

**Found by** an independent test of the recorders under faults: 608 of 1,590 frames were lost.

**Cause.** Relays took a lecture for recorded while a recorder was attached, though that held it only in memory.

**Fix.** Its receipts say that it does not write, and relays then keep a backlog as for an absence.

**Test.** `TappedWithSound.LosesNothingThatWaited…`.
