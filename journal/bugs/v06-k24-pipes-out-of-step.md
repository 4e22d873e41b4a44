# Two encoders play a pipe or a live playlist out of step

**Found by** the work on [inputs](../inputs-without-guesses.md). It is open.

**How it shows.** A takeover repeats or skips as much as the two inputs are apart.

**Cause.** Each encoder joins its input by itself, and only a recording has a place that the leader can tell.

**What to try.** Nothing was built. For a playlist, the leader could tell its segment's number and the time into it, as it tells a recording's place. Two pipes share no clock, since each has its own program; the standby would have to find the leader's pictures among its own.

**Test.** `test_one_whose_pipe_is_behind_repeats_nothing` in `operations.standby_input`, which is expected to fail.
