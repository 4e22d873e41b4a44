# Relays with several lectures drained together

**Found by** an independent test of the core.

**How it showed.** Two of three relays got SIGTERM. Both closed, timed out, and hung up on about 24 students.

**Cause.** Each lecture's root compared that lecture's viewers with the whole of the others' free seats.

**Fix.** A draining relay's row gives all who are leaving the host. The host closes only when no lecture is waiting for its turn. If two hosts each hold some permits, the one of the higher id stops asking until the other has begun. The messages are unchanged.

**Test.** `HostsOfSeveralLectures.DrainInTurnWhenToldTogether`.

**What failed.** By reasoning: a root cannot take a permit back for a lower id, since its holder may have closed already. And an empty lecture must not close early, or two hosts each block the other.

**Cost.** A root sees only its own lecture's relays, so two hosts may take turns where the whole campus had room for both.
