# K35: a relay does not see a link that is full with no queue (open)

**Found by** `bench/overload/slow_link.py` with a queue of 5 ms, where viewers got 2.7 frames a second.

**Cause.** A relay knows its own full link from a building's only by the wait of its messages to its parent. Behind a policer, a short queue or `fq_codel` they do not wait.

**Why it is open.** To judge by what viewers get [was rejected](../slow-relay-link.md), since one building's full uplink would then close every relay. Nothing else was tried, for lack of time.

**Test.** `OverloadedRelay.BehindAPolicerAdmitsNobody`, marked `unseen-slow-link`: the relay still offers 88 seats.
