# A waiting lecture with no standby was said to admit nobody

**Found by** an independent test of the operator's tools.

**How it showed.** With one pool host, capacity was red with "Students cannot join", and someone was paged.

**Cause.** Any shortfall of a waiting lecture counted as one that keeps it from beginning.

**Fix.** The lack of a standby, or of a relay of its site, is a warning.

**Test.** `CampusTest.AWaitingLectureThatLacksOnlyASpareCanBeJoined`.
