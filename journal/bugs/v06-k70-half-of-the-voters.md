# A campus of two relays refused joiners while one was down

**Found by** `search --lectures`. Of 46 failures in 500 seeds, 11 were refusals in a roomy fleet, and 6 of those had two relays.

**Cause.** A pooled lecture's key needed most of its voters, and most of two is both. So one relay's pause or loss shut the lecture until it was back, or control had changed the voters 10 s later.

**Fix.** The lecture's first encoder, generation 0 of slot 0, needs only half. Each of its keys still has its own vote, and half of the voters share one with any other encoder's majority, so any two keys still share a vote. An encoder of 0.6.0 asks for a majority, and is safe beside it. While its own vote sits out after a start, it needs a majority too.

We also weighed a casting vote for the voter of the lowest id. That needs no unique encoder, but helps only when the other relay is the one that fails.

**Test.** `ACampusThatLosesHalfOfItsRelays.RefusesNobody` and `ACampusThatSplitsInHalf.MakesKeysOnOneSideOnly`. Five of the six seeds now hold.

**Cost.** The same holds for `key_consent = "voters"` with no campus. Two hosts that were both started as its first encoder, and are split with half of the voters each, could now both make keys.

**What remains.** A later encoder needs both of two voters. And with two of three voters lost, as in seed 7650012, no rule can help. The leader cannot tell that from a split, beyond which control has started another encoder with those two voters. Both sides would have to make keys, which is [the known conflict](refused-with-seats-free.md). `ACampusThatLosesMostOfItsRelays.RefusesNobodyMeanwhile` stays marked `false-full`.
