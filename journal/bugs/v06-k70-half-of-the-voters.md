# A campus of two relays refuses joiners while one is down

**Found by** `search --lectures`. Of 46 failures in 500 seeds, 11 were refusals in a roomy fleet, and 6 of those had two relays.

**Cause.** A pooled lecture's key needs most of its voters, and most of two is both. So one relay's pause or loss shuts the lecture until it is back, or control has changed the voters 10 s later.

**Tried, and taken out.** In 122fcb0c the first encoder, generation 0 of slot 0, needed only half. Of 300 fresh seeds, those with a refusal fell from 9 to 2.
We had argued that half of the voters share one with any majority. An independent test of the voters then showed keys 0.02 s apart, in two ways. Half of two voters misses a majority of three, once a relay has been added to the file. And two hosts that start with one file are both the first encoder.
Confining it to a campus is not proved safe either, since a restored control service may give generation 0 out again.

**Fix.** The tie-break is now won from the voters, and follows from no name. Each consent has a `streak`, which is drawn anew when the voter starts or turns to another encoder. An encoder that once had most of a set's consents at one time may go on with half of the set, if their streaks are unbroken since.
Half meets any majority of the same set. Two encoders cannot both have such a half: the later majority would have broken a streak in the other's. Only a plan's voters count so, since their changes pass through a round that needs both sets.
A leader asks for the consents as soon as it lacks a streak, as after a takeover or a voter's restart.

**A wrong turn.** The streak first had 64 bits, and a number on the wire has 63, so half of them were read as none.

**Cost.** Up to 11 bytes in a consent. With an even number of voters, a standby's first key waits for up to 2.4 s if the leader is lost just after it asked. The loss of a voter together with the leader still shuts the lecture.

With two of three voters lost, as in seed 7650012, no rule can help. The leader cannot tell that from a split, beyond which control has started another encoder with those two voters. That is [the known conflict](refused-with-seats-free.md).

**Test.** `ACampusThatLosesHalfOfItsRelays.RefusesNobody`, and `TwoVoters.*`, whose last test fails on all of its 12 seeds if streaks are ignored. Two tests of `relay.ReplacedInASplit` fail if half of the voters of a file suffice.
