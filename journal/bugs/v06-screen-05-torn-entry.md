# A full disk left part of a private entry in the archive

**Found by** an independent test of pauses.

**How it showed.** A recorder's disk filled during a pause that it had yet to hear of. The pause was blanked later, but for the start of one entry at a file's end. No copy or export has that.

**Cause.** Only whole entries are listed, and only listed ones are blanked.

**Fix.** A write that fails cuts the file back to its last whole entry.

**Test.** `Archive.AWriteThatFailsLeavesOnlyWholeEntries`.

**What is open.** By reading, a crash or a power cut in mid-write can leave the same. That needs the blanking to date a torn entry by its head.
