# A restart just after the end lost what had waited for the disk

**Found by** an independent test of recordings across restarts: 582 of 912 frames were lost, though the relays had them.

**Cause.** At a start, a recorder called the relays only for lectures that its stored plan had open. With its state on another disk, it had stored the end.

**Fix.** It also calls them, for 10 s, for each lecture that has ended and whose note does not say so.
On a campus the note must have been written with its pauses, since control forgets at the end the pause that a lecture opened with.

**Test.** `operations.recorder_away`.

**Cost.** Such a recording is closed up to 10 s later.
