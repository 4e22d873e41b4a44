# A standby kept no step in an MPEG-TS file of under 9 kB

**Found by** an independent test of the inputs on real processes.

**How it showed.** With five plain slides in 5 kB, a takeover went back a slide.

**Cause.** The [first stretch](no-step-in-a-growing-file.md) of a file ends at 9 KiB, and such a file has no other mark.

**Fix.** It is marked by all its bytes, until it grows a stretch. Two lectures that are being recorded may begin alike, so the mark must not outlast that.

**Test.** `TwoLectures.InTinyFilesOfMpegTsMatchOnlyWhileTheyAreTheSame`.
