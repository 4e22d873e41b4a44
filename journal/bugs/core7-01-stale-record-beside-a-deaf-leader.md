# One stale record took the class back to the old host

**Found by** an independent test of the core on real processes, as core7/01. The cure of ops5/03 caused it, and it was never released.

**How it showed.** After a move, one relay of five got the old record again. The new encoder then heard no relay for 3 s, and the whole fleet went back to a host with no source, for good.

**Cause.** The old host wanted most of the relays that the leader counted at that instant, and a deaf leader counts none.

**Fix.** It also counts the relays that are telling it of the move, which they do twice a second whatever the leader hears.

**Test.** `MovedEncoder.IsNotTakenBackByOneOldAnswerWhileItHearsNoRelay`.

**Limit.** A relay that has restarted since the move, or that cannot reach the old host, tells it nothing. If that is true of all others too, the stale record still wins in such a moment.
