# fleetpage/04: most faults left the page as soon as they ended

**Found by** an independent test of the fleet page.

**How it showed.** A lost source, a lossy link to a relay and a standby's death left no word 3 s later.

**Cause.** Only pauses, starvations and jams were kept as episodes.

**Fix.** Every `Streak` keeps its last fault. The cards recall a lost source, a time with no frames, skipped captures, loss, overload, blocked keys, a time with no single leader, a standby that was away or not ready, and refusals.

**Test.** `DiagnosisTest.ALostSourceStaysOnShowForAMinute`, `LossOnALinkBetweenServersIsNotWellAndThenStaysOnShowForAMinute` and `PairTest.AStandbyThatDiedAndIsBackStaysOnShowForAMinute`.

**Limits.** An encoder keeps nothing on disk, so all that a lone one says of its own crash is how long it has run. Poor links of students and silent sound are not recalled.
