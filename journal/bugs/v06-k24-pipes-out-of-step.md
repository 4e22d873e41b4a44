# Two encoders play a pipe or a live playlist out of step

**Found by** the work on [inputs](../inputs-without-guesses.md). [The sender's stamps](../sender-stamps.md) mend it where both encoders have had the same packets. The rest is open.

**How it shows.** A takeover repeats or skips as much as the two inputs are apart.

**Cause.** Each encoder joins its input by itself, and only a recording has a place that the leader can tell.

**Tried, and taken out.** In [5bb90703](v06-k24-live-step.patch) each hello of the leader named a packet that it had played, by its checksum. The standby found that among its own and moved there, or waited at a takeover until it had come so far. A playlist's takeover went from 6.2 s of repeats to none.
Only a packet that each side had had once in 30 s counted. But a standby that has just started has had each only once. An independent test showed that two pipes which were in step, and whose packets recur, then stood for 16 to 20 s at a takeover and skipped as much (`tests/finds/porter/06`). A pipe that was 20 s early also froze (`porter/07`).

**What to try.** For a playlist, the leader could tell its segment's number and the time into it, as it tells a recording's place. Two pipes share no clock, since each has its own program; the standby would have to find the leader's pictures among its own.

**Test.** `test_one_whose_pipe_is_behind_repeats_nothing` in `operations.standby_input`, which is expected to fail.
