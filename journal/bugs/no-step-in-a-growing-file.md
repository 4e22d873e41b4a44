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
Such a file may be a copy that is still arriving, or a next lecture that so far holds only the same intro. The two have the same bytes.

**What failed.** To keep step by the beginning [skipped a next lecture](in6-02-next-lecture-is-skipped.md) and [ended a standby for good](in6-04-arriving-copy-ends-for-good.md), since the standby hurried to its file's end.

**Fix.** The standby decides nothing until its bytes do. It plays none of the file, and opens it again twice a second. Meanwhile its hellos ask the leader for the marks of the stretches that it lacks, about three a second, so that it can still compare after the leader's death.
A file that reaches what the leader had read goes on from the leader's last place. One that differs is played from its start. So is one that grows where the leader left no mark to compare with.

**Tests.** `ShortFile.*`, and the three tests of a short copy and a next lecture in `tests/operations/standby_input_test.py`.

**Cost.** A standby that starts with a shorter file than the leader has read waits about a second for the first answer. A copy that is cut short for good stays "disconnected", and never says "ended".
If it holds the leader's place but not the minute that the leader has read ahead, that part of it is not played. If the leader dies within seconds of the standby's start, a copy that arrives slowly can still be played again.

## An early takeover

A standby that heard the leader before it had shown its first picture stayed "not started" while it waited, and one that was quicker said "disconnected". A test that waited for the latter so hung on a slow build.
It is now "disconnected" either way, which `ShortFile.IsDisconnectedThoughTheLeaderIsHeardBeforeItsFirstPicture` shows.

The replay stays open, as `takeover-before-the-step`. On real processes, a leader that was killed up to 0.6 s after the standby's start left it to play its copy, in 3 of 3 runs.
With no word from the leader, or no answer, the copy cannot be told from a next lecture, and to hold that back would lose it. The relays would have to keep the leader's place and marks, which was not tried.
`ShortFile.ThatIsACopyIsNotPlayedAgainThoughTheLeaderWentBeforeItsFirstAnswer` is marked.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
