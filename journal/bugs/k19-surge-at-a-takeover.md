# K19: a change of leader fills the spares (open)

**Found by** [the runs of 100,000 viewers](../hundred-thousand.md#misses).

**How it shows.** With 30 viewers 120 ms from their relays, 28 take a second seat when the leader dies at the worst moment. At 20 and 60 ms, with small frames, none did in six runs.

**Cause.** The new leader's first frames are old, and a viewer waits a round trip at the gate behind them. Its spare sees only that frames are overdue.

**Why it is open.** Spares that refuse for longer would slow the rescue when a relay and the leader fail together. No other cure was tried, for lack of time.

**Test.** `Seats.AChangeOfLeaderSeatsFewViewersAtTheirSpares`, marked `surge-at-a-takeover`.
