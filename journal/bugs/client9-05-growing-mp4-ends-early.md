# A fragmented MP4 that was still being recorded ended early

**Found by** an independent test of the inputs on real processes.

**How it showed.** The class was told "ended" at the length that the file had when it was opened.

**Cause.** If it can seek, FFmpeg lists all fragments at the opening, and never looks for more.

**Fix.** Such a file is opened as one that cannot seek, if it was written to in the last 30 s and lacks its closing index.

**Test.** `GrowingMp4.IsReadBeyondWhatItHadWhenItWasOpened`.

**What failed.** The first fix knew such a file only by a header that lists no frames, so `-movflags frag_keyframe` alone still ended early. It also left the first fragment's length as the file's. Now the file is searched for a fragment, and that length is dropped.

**Cost.** Its length is then unknown, so the log does not say if it is cut short.
