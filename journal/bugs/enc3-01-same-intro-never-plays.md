# enc3/01: a recording with the same intro as the ended one never played

**Found by** an independent test of the fix of enc2/06, which caused it.

**How it showed.** After a rolling restart with the next lecture's file, both encoders took it for the one that had ended.

**Cause.** An equal beginning was enough for a match, even between two whole files that differ.

**Fix.** The beginning stands for a file only if it is a header that states the length (MP4 with an index, Matroska, FLV), and the length is part of the mark.
Any other file is marked by its size and 32 blocks of 64 KiB, spread from its first byte to its last.

**Test.** `TwoLectures.WithOneIntroAndOneLengthDoNotMatch`, which failed for MPEG-TS, fragmented MP4 and live Matroska.

**Cost.** A standby kept no step in a growing file that has no such header. So [marks that grow with the file](no-step-in-a-growing-file.md) have since replaced the 32 blocks.
