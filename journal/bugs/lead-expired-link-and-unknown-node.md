# `ticket` printed an expired link, and `dump` nothing, with exit 0

**Found by** an independent test of the operator's tools, as two leads.

**How it showed.** `ticket --from` with last year's date printed a link that nobody could use. `dump --node` with a mistyped name printed nothing.

**Cause.** Neither value was compared with the world: the clock, and the logs that are there.

**Fix.** `dump` exits 2. `ticket` says that the link has expired and exits 1. It still prints it, since such a link is the way to see what a late student sees.

**Test.** `RecordsTest.DumpsOneViewersTimelineAcrossLogs`, and the expired ticket of `operations.refusals`.
