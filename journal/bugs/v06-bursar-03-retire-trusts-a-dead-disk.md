# A dead disk counted as a second copy

**Found by** an independent test of the recorders (bursar/03).

**How it showed.** A running recorder's disk had gone. `host retire` of the only other holder exited with 0, and nobody played the recording.

**Cause.** The recorder reported its fault to control, but went on giving its twins the notes in its memory.

**Fix.** A note says `unreadable` for as long as the round of readings fails on it, and twins do not count such a copy.

A new failure costs the round no time, so a whole disk is marked at once.

**What remains.** The round may first be resting after a long recording, for up to its size at 16 MB/s. A third recorder is named only after the usual 10 minutes.

**Tests.** `TwoRecorders.ARetiredOneDoesNotCountOnOneThatCannotReadItsDisk` and `OneWhoseDiskHasGone…`.
