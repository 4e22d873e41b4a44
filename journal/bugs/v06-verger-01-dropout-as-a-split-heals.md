# A short dropout ends a lecture as a split heals

**Found by** an independent check of clients' records (verger/01). It is open.

**How it showed.** Control was down and a lecture ran over. One relay and the leader's host were split off for 20 s. The presenter's link dropped for 4 s, and the split healed meanwhile. All relays then answered 410 though the presenter was sending, in 3 runs of 3.

**Cause.** Only the relay that asks waits 10 s, and it had had no source for the whole split. The others consent at their first moment with none. It came with our own fix that [lets relays end a lecture](v06-k15-no-end-without-control.md), and is what [the fix of old consents](v06-beadle-02-old-consents.md) left.

**What was tried.** No fix, for want of time. A relay could consent only when it has not been fed a live source for 9 s.

**Test.** `EndVoteTest.IsNotWonInADropoutAsASplitHeals` is expected to fail.
