# A relay with two lectures took itself for overfull

**Found by** an independent test of the core.

**How it showed.** With 24 viewers of two lectures on 24 seats, it logged 12 seats and sent 15 frames a second.

**Cause.** The host's status summed all lectures' viewers, and kept the first one's seats. Three more comparisons mixed scopes. Each lecture moved the host's whole excess away. Each compared only its own viewers with the step by which a rush is let in. And a thread's part of the link went by viewers, whatever their caps.

**Fix.** `Admission::host_capacity` counts the host's seats from the ledger, for the mix of viewers that it has. The status and the excess go by that, and each lecture moves its own part.

**Test.** `AHostOfTwoLectures.HasTheSeatsOfBothTogether`, `SharedHost.MovesItsExcessOnceAndNotOnceForEachLecture` and `SharedHost.LetsOneRushInByStepsThoughItIsOfTwoLectures`. The thread's part of the link has none.

**Cost.** Two lectures may still move a few too many, since one's viewers go sooner: 10 in the test, where 8 would do.
