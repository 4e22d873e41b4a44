# A moved encoder whose new host dies does not fall back (open)

**Found by** a review of the tests that had become kinder. 0.5.0 fell back, and [generations](../generations.md) gave that up. It is `no-way-back`.

**Why it stays.** The old host and its relays get the same messages if the new host is only cut off, with a relay that was added since. A lone encoder needs no vote, so both would make keys, as they [did in 0.5.0](second-stream-in-a-move.md).

That shows only that falling back is unsafe while the new host needs no vote. It is not impossible. With `key_consent = "voters"` it would keep keys apart, and so it would if the new host asked for votes until the old one had said goodbye.
Neither was built. The old host would have to take a generation by itself, and the operator's next move counts on from the file, which would then give that number to a second host. A standby outlives a host safely today.

**Test.** `MovedEncoder.ThatDiesIsReplacedByTheOldHostUnaided`, expected to fail.
