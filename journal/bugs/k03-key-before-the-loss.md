# K3: a viewer counted again on a key from just before its old relay was lost

**Found by** the fault search, in seeds 9404325 and 6001832. We replayed the first on the cores of efd09fd.

**How it showed.** Relay 1 lost 85% of its packets. A viewer gave it up, and verified a key at relay 0 at 16.147 s. Relay 1 heard of that only at 16.223 s, and lost its session at 16.229 s. Relay 0 counted the viewer from 16.277 s.

**Cause.** The viewer began its next tenure at the moment that it gave up the last. The old relay might count it for 1.5 s more, and could be lost between the key and the promotion.

**Fix.** A viewer that leaves a counter with no handover first tells it so. It begins the next tenure 150 ms after that relay has answered that it does not count it, or else after 1.65 s, by when the relay has dropped it for trailing.

**Test.** `Handover.ThatNeverCameIsFollowedByAKeyOnlyOnceTheOldRelayHasLetGo`. The key came 1.2 s before the old relay let go.

**Cost.** The viewers of a dead relay are guests for 1.65 s longer. Their picture does not wait for that.

**Still open** (`early-key`). A viewer that needs a key for its picture takes it at once, and counts by it. If it has just lost its decoder, and its old relay does not hear it, the same race remains. A second key would close it,
but check 5 forbids that key wherever the old relay lives, and the viewer cannot tell which it is until its promotion is long overdue. `LostDecoder.WhoseOldRelayDiesJustAfterItsKeyCountsOnlyAfterAnother` shows it.
