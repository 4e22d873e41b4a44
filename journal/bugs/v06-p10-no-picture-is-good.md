# A class with no picture was "Good" in its last 15 minutes

**Found by** an independent test of the pages.

**How it showed.** With the ingest host dead, the students' card was green and the row said that the presenter had stopped.

**Cause.** A lost source near the booked end replaced all of the lecture's verdicts, the servers' too.

**Fix.** Only the source's verdict is softened, and not if its call was lost with an ingest host, which the row then names.

**Test.** `CampusTest.AClassWithNoPictureIsNotGoodNearItsEnd`, and the ingest's test in `operations.hosts_health`.

**Cost.** Pages that are left open after an early finish keep the students' card amber until the booked end.
