# `check` judged records that were damaged or incomplete

**Found by** an independent test of the operator's tools.

**How it showed.** Without the standby's log it passed. With a page of zeros, or without the leader's log or one swarm host's folder, it blamed the fleet. A flipped bit often passed.

**Cause.** One log of each role was enough. Any zero ended a block, and blocks had no checksum. Links to folders were not followed.

**Fix.** A closed block ends in a checksum, in space that older readers skip, so the format's version stays. A block may not end early, nor have anything after its end. Each encoder needs a log for each start in the notes, and each viewer that a relay admitted needs its own events. Links are followed.

**Test.** `RecordsTest.ZerosACutOrAFlippedBitAreDamage`, `ALinkedFolderIsReadOnce` and the two `StoredRun` tests.

**What failed.** Calling every viewer with no `life` note missing would have hidden one that never started, so the rule also asks for an admitted viewer that no note names. The sessions alone did not show a missing log of a standby.

**Limits.** Old records and the last block of a killed process have no checksum. The tail of that block cannot be told from an earlier death.
