# A full disk left part of a private entry in the archive

**Found by** an independent test of pauses.

**How it showed.** A recorder's disk filled during a pause that it had yet to hear of. The pause was blanked later, but for the start of one entry at a file's end. No copy or export has that.

**Cause.** Only whole entries are listed, and only listed ones are blanked.

**Fix.** A write that fails cuts the file back to its last whole entry.

**Test.** `Archive.AWriteThatFailsLeavesOnlyWholeEntries`.

## After a crash

A crash or a power cut in mid-write left the same, as a unit test showed. No real power cut was tried.

**Fix.** A scan notes each run of bytes that is no entry, and a pause overwrites those too. They are dated by their own head, or else by the heads around them, and taken to be as late as the archive's latest input. They are read again first, and spared if they have become an entry. A sound head stays, so a torn entry is still no damage.

**Not chosen.** Cutting every file back at a start would also cut one that is being restored.

**Cost.** Damaged bytes beside a pause are overwritten though they may be public. No reader could use them. A file with no sound head at all is left alone, since it may be of another lecture, and so is a sector that cannot be written.

**Tests.** `OffTheRecord.WhatACrashLeft…` and `OffTheRecord.AnEntryThatWasStillBeingWritten…`.
