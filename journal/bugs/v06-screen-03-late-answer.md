# A late answer of control moved a pause

**Found by** an independent test of pauses under faults.

**How it showed.** A recorder stood still through a pause, with control's "nothing new" on its way to it. It then put the pause at the present, and kept and served all of it.

**Cause.** `ControlLink` dated an answer when it was read, and a recorder takes that date as proof that no pause began earlier.

**Fix.** An answer has the date of its question. A relay therefore counts control's silence from a round trip earlier.

**Test.** `ControlLink.DatesAnAnswerNoLaterThanControlGaveIt`.
