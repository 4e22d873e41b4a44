# A fragmented MP4 that was still being recorded ended early

**Found by** an independent test of the inputs on real processes.

**How it showed.** The class was told "ended" at the length that the file had when it was opened.

**Cause.** If it can seek, FFmpeg lists all fragments at the opening, and never looks for more.

**Fix.** Such a file is opened as one that cannot seek, if it was written to in the last 30 s and lacks its closing index.

**Test.** `Mp4.ThatIsStillBeingRecordedIsReadBeyondWhatItHadWhenItWasOpened`.

**Cost.** Its length is then unknown, so the log does not say if it is cut short.
