# A campus of two relays refuses joiners while one is down (open)

**Found by** `search --lectures`. Of 46 failures in 500 seeds, 11 were refusals in a roomy fleet, and 6 of those had two relays.

**Cause.** A pooled lecture's key needs most of its voters, and most of two is both. So one relay's pause or loss shuts the lecture until it is back, or control has changed the voters 10 s later.

**Tried, and taken out.** In 122fcb0c the first encoder, generation 0 of slot 0, needed only half. Of 300 fresh seeds, those with a refusal fell from 9 to 2.
We had argued that half of the voters share one with any majority. An independent test of the voters then showed keys 0.02 s apart, in two ways. Half of two voters misses a majority of three, once a relay has been added to the file. And two hosts that start with one file are both the first encoder.
Confining it to a campus is not proved safe either, since a restored control service may give generation 0 out again.

**Tried again, and taken out.** In [the second try](v06-k70-tie-break.patch) the tie-break was won from a plan's voters. An encoder that once had most of their consents could go on with half, if those had since neither restarted nor consented to another. Of 500 seeds of `--lectures` from 9410000, 39 failed in place of 50, and 4 had a refusal in place of 11.
That is safe within one set of voters, but another independent test found two new bugs.

- A campus of two machines is split, control's is restored from before the lecture, and the lecture is booked again. Its one relay is then the only voter, while the old leader goes on with the other, and keys came 0.02 s apart (`tests/finds/ballot/06`). The restored side cannot tell that from a new lecture with one relay dead.
- A leader that reached only a relay which the students could not reach kept the lead, and the class stayed dark (`ballot/04`). That one looks curable.

The old bug costs 10 s, and the first new one breaks check 9. A relay that was down for 12 s also never became a voter again, so the gain held only for the first loss (`ballot/01`).

Without a tie-break it is right that such a relay is no voter again. With two voters the loss of either relay shuts the lecture for those 10 s, and with one voter only the loss of that one does.

With two of three voters lost, as in seed 7650012, no rule can help. The leader cannot tell that from a split, beyond which control has started another encoder with those two voters. That is [the known conflict](refused-with-seats-free.md).

**Test.** `ACampusThatLosesHalfOfItsRelays.RefusesNobody`, marked `false-full`. Two tests of `relay.ReplacedInASplit` fail if half of the voters suffice again.
