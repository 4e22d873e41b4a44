# An MP4 from a server with no ranges ended at once

**Found by** an independent test of the inputs on real processes.

**How it showed.** The class was told "ended" with no picture, and the log said only "Input/output error".

**Cause.** Its index lay behind its frames, and FFmpeg could not go back to them.

**Fix.** The opening fails with that reason, also for a pipe.

**Test.** `Mp4.WithItsIndexAtItsEndIsRefusedOnlyIfItsServerTakesNoRanges`.

**Cost.** None known.
