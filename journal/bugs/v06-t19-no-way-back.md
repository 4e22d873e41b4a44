# A moved encoder whose new host dies does not fall back (open)

**Found by** a review of the tests that had become kinder. 0.5.0 fell back, and [generations](../generations.md) gave that up. It is `no-way-back`.

**Why it stays.** The old host and its relays get the same messages if the new host is only cut off, with a relay that they have never heard of. A lone encoder needs no vote, so both would make keys, as they [did in 0.5.0](second-stream-in-a-move.md). A standby outlives a host safely, since a pair votes.

**Test.** `MovedEncoder.ThatDiesIsReplacedByTheOldHostUnaided`, expected to fail.
