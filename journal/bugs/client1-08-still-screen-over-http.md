# Live MPEG-TS over HTTP showed each slide when the third after it came

**Found by** an independent test of the inputs on real processes.

**How it showed.** Slides that were turned every 4 s came 12 s after their sound.

**Cause.** The decoder had four frame threads, which hold three pictures back, for every input that counted as a recording.

**Fix.** Frame threads serve only files, and downloads that state their length and are not MPEG-TS.

**Test.** `WebInput.ALiveStreamsPictureDoesNotWaitForLaterOnes`.

**Cost.** A download of MPEG-TS is decoded with threads for slices only.
