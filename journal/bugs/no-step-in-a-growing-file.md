# A standby kept no step in a file that was still growing

**Found by** the fix of [enc3/01](enc3-01-same-intro-never-plays.md), which caused it.

**How it showed.** With a file that has no header to tell of all of it, a takeover played part of the recording again.

**Cause.** Such a file was marked once, from its first byte to its last, so each opening of a growing one gave another mark.

**Fix.** A file is cut into stretches, each a 32nd of all before it, and has a mark at the end of each. The marks grow with the file. The leader tells the mark of what it has read so far,
and the standby looks it up among its own. Two lectures with one intro so match only while the leader reads the intro, and never after its end.

**Tests.** `tests/media/input/recording_marks_test.cpp`.

**Cost.** Opening a file reads up to 32 KiB of each stretch, which is about 10 MB of a file of 4 GB. Two files that differ only in their last 3% count as one.

## A standby with the shorter copy

A standby whose own copy was shorter than what the leader had read could not look the mark up, and played on by itself.
To take any such file for the same would hold back a next lecture that is still being recorded. So the standby's hello gives the mark of all that it has, and the leader's gives its own mark of as much.
If they agree, the standby keeps step, and has no source until its copy reaches the leader's place. It lets go as soon as a later pair differs. An answer about less than all of its file does not bind it, since that may be meant for the process before it.

**Tests.** `test_a_standby_whose_copy_ends_before_the_leaders_place_plays_none_of_it`, and `TwoLectures.WithOneIntroAndOneLengthDoNotMatch` for letting go.

**Cost.** Six bytes in a hello. A next lecture whose file so far holds only an intro that is, byte for byte, the leader's cannot be told from a copy of the leader's. That intro is passed over, and if the leader stops meanwhile, the standby goes on from the leader's place.

**Undone, so `no-step-in-a-growing-file` is open.** Keeping step by the beginning [skipped a next lecture](in6-02-next-lecture-is-skipped.md) and [ended a standby for good](in6-04-arriving-copy-ends-for-good.md), which is worse than a replay.
The first test above and `Marks.MatchForAFileThatIsStillBeingCopiedAndForNoOther` are expected to fail. The hello's field remains, and no source fills it.
