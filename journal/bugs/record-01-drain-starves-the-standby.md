# record/01: a relay's drain starved the standby

**Found by** an independent check of the clients' record.

**How it showed.** While the relay nearest to the standby drained, the standby got no frame. The leader's death then cost 3 s and a shared key.

**Cause.** The standby ranked relays by their frames and their distance, and had no memory that one had just failed to feed it.

**Fix.** Of the relays that have newer frames, it asks first one that has not failed it in the last 5 s, or else the one that failed longest ago.

**Test.** `Encoder.AsAStandbyFetchesFromAnotherRelayWhenItsOwnWillNotFeedIt`.
