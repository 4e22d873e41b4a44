# core7/05: the second of two students who reloaded lost the seat

**Found by** an independent test of the core.

**How it showed.** In a full lecture, two students reloaded at different relays within a few seconds. A newcomer got the second one's seat within 80 ms, in 10 of 15 pairs.

**Cause.** A relay held the larger of the fleet's sum of claims and its own. Until its new claim had been to the root and back, one and one made one, and the relay with the lower id was to hold that seat.

**Fix.** For 1 s after a viewer has reloaded or vanished, its relay holds that seat on top of its share.

**Test.** `FullLecture.HoldsTheSeatsOfTwoPagesThatReloadAtDifferentRelays`.

**Cost.** For that second, two relays can both hold a seat for one claim.
