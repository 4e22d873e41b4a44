# The next class's link opened the last class

**Found by** an independent test of the doors.

**How it showed.** A page that waited with a link `--from` the next hour was let in 30 s early. Its pass then opened the last class's transcript and whole recording.

**Cause.** Relays allowed every ticket 30 s for wrong clocks.

**Fix.** A hall's link that goes by its hours gets none at its start, and none for a lecture that begins after its end.

**Test.** `operations.hall_doors`.

**Cost.** A relay whose clock is slow lets such a link in as much later. The page waits by itself.
