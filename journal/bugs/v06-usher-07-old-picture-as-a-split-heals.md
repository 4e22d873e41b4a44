# As a split heals, the sound side is shown a picture from before it

**Found by** an independent check of clients' records (usher/07). It is fixed by [the sender's stamps](../sender-stamps.md).

**How it showed.** A hall's standby and the relay with most of the students were split from the leader and the source for about 2.6 s. As that healed, a student who had lost nothing saw a picture of 3 s before, for 20 to 50 ms, and the recording kept it. `tests/finds/usher/` has the counts.

**Cause.** By reading, and not traced. The first packet after a silence has the last picture shown again, in case the screen stands still. The standby's input then counts as live, and it wins the merge by its viewers.

**What was tried.** No fix, for want of time. An input that has lost packets could rank below a sound one until it has decoded a key. That changes who leads after every split, so it needs the whole search.

**Test.** `HealedSplit.IsNotMergedByAPictureThatTheOtherSideSawLongAgo`. The script showed it in about one healing of nine.
