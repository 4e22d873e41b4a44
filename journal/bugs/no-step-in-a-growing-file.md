# A standby kept no step in a file that was still growing

**Found by** the fix of [enc3/01](enc3-01-same-intro-never-plays.md), which caused it.

**How it showed.** With a file that has no header to tell of all of it, a takeover played part of the recording again.

**Cause.** Such a file was marked once, from its first byte to its last, so each opening of a growing one gave another mark.

**Fix.** A file is cut into stretches, each a 32nd of all before it, and has a mark at the end of each. The marks grow with the file. The leader tells the mark of what it has read so far,
and the standby looks it up among its own. Two lectures with one intro so match only while the leader reads the intro, and never after its end.

**Tests.** `tests/media/input/recording_marks_test.cpp`.

**Cost.** Opening a file reads up to 32 KiB of each stretch, which is about 10 MB of a file of 4 GB. Two files that differ only in their last 3% count as one.

**Open: `no-step-in-a-growing-file`.** A standby whose own copy is shorter than what the leader has read cannot look the mark up, and plays on by itself until the copy has caught up.
To take it for the same meanwhile would hold back a next lecture that is still being recorded. The cure is for the standby to send its own last mark, and the leader to answer.
