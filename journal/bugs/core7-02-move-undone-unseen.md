# A move is not undone if the name is pointed back while the relays are stopped

**Found by** an independent test of the core on real processes, as core7/02.

**How it shows.** All relays start with a record that names the first host, and all are sent on to the second, which has no source.

**Cause.** Only a change of a record proposes a move. A relay that starts has seen none, so it takes its record for an old one.

**Open** (`move-undone-unseen`), and no cure was built. The first host sees the same early in a move, when the one relay with the new record is cut off or restarts.
If it took the fleet back then, the class would go to a host that may have no source, and then move again. Only the record's lifetime tells the two apart, and the servers do not know it.
Stopping the second host returns the fleet after 2 s.

**Test.** `MovedEncoder.CanMoveBackWhileTheRelaysAreStopped`.
