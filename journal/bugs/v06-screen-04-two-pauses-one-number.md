# After a restore, two pauses got one number

**Found by** an independent test of pauses under faults.

**How it showed.** Control was restored to just before a pause, and recording was turned off again before the hosts reached it. Both recorders kept and served 9 private seconds.

**Cause.** A pause is known by the revision that began it. The restored service used that revision again, and the merge of its bulletin with a host's took the two pauses for one.

**Fix.** The merge tells them apart by their beginnings, and gives the later one a new number. A host hands its bulletin back when a newer one has another pause under a number that it knows. No format changes.

**Test.** `RecordingPauses.ThatGotOneNumberAcrossARestoreAreBothKept`.

**What that left,** found by reading. A recorder that missed the earlier pause, and heard of the later one before the merge, took the earlier one's number for known. Now both are listed under new numbers, and [marked as lost](v06-screen-01-restored-control-moves-a-pause.md), so they are placed by their dates (`Timekeeper.PlacesAMissedPauseThoughItKnowsAnother…`).
