# A short dropout ends a lecture as a split heals

**Found by** an independent check of clients' records (verger/01).

**How it showed.** Control was down and a lecture ran over. One relay and the leader's host were split off for 20 s. The presenter's link dropped for 4 s, and the split healed meanwhile. All relays then answered 410 though the presenter was sending, in 3 runs of 3.

**Cause.** Only the relay that asks waits 10 s, and it had had no source for the whole split. The others consent at their first moment with none. It came with our own fix that [lets relays end a lecture](v06-k15-no-end-without-control.md), and is what [the fix of old consents](v06-beadle-02-old-consents.md) left.

**Fix.** A relay consents only once it has itself been fed no live source for 10 s. It counts from when it first saw that, so one that has just restarted or woken from a pause waits too.

**Tests.** `EndVoteTest.IsNotWonInADropoutAsASplitHeals` and `IsNotWonAtOnceByTheRestartOfTheRelayThatHadThePresenter`. `IsNotWonWhileAnotherRelayHasThePresenter` had demanded an end within 2 s of that relay's losing the source, which is this bug. It now forbids one for 10 s, and then demands it.

**Cost.** Relays end a lecture about half a second later, and not within 10 s of any relay's start.
