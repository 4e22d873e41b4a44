# A next lecture that held only the common intro was never played

**Found by** an independent test of the inputs on real processes.

**How it showed.** After a rolling restart onto an MPEG-TS file that was still being recorded, both encoders said "ended".

**Cause.** The standby took its file for a short copy of the ended lecture, hurried to its end and ended. The restarted leader followed it.

**Fix.** [Keeping step by a file's beginning](no-step-in-a-growing-file.md) is undone. The two cases have the same bytes, and a lost lecture is worse than a replay.

**Test.** `TwoLectures.WithOneIntroAndOneLengthDoNotMatch`, which had demanded the opposite for such a file.

**Cost.** The replay was back, until [such a standby was made to wait](no-step-in-a-growing-file.md#a-standby-with-the-shorter-copy).
