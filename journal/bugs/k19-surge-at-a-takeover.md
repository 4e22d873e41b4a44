# K19: a change of leader filled the spares

**Found by** [the runs of 100,000 viewers](../hundred-thousand.md#misses).

**How it showed.** With 30 viewers 120 ms from their relays, 28 took a second seat when the leader died at the worst moment.

**Cause.** A viewer whose relay is starved asks a spare, which has nothing either. When frames came again, the viewer kept that request open for a round trip, to hear the answer. It also went on repeating it, still marked as stalled.
The spare judges each repeat afresh, and by then the viewer was waiting at the gate behind the new leader's first frames. So it granted a seat that nobody needed.

**The wrong guess** was that the spare had to refuse for longer, which would slow the rescue when a relay and the leader fail together.

**Fix.** A request that is no longer needed is heard out, but not repeated.

These are `sim` runs of `open-day.json`'s audience and sites, with two encoders. All join from 4 to 9 s, the leader is killed at 12.2 s, and the run ends at 15 s.

| viewers | seats taken in the second of the takeover | in the seconds before and after | checks |
|---|---|---|---|
| 5,000, before the fix | 263 | 11, 11 | all hold |
| 5,000 | 22 | 10, 17 | all hold |
| 100,000, on 1,000 relays | 356 | 234, 249 | all hold, with a worst raw gap of 185 ms |

The last took 27 GB and 31 minutes of CPU. It was not repeated on real hosts, and the simulator's network has no shared bottleneck between relays and viewers.

**Test.** `Seats.AChangeOfLeaderSeatsFewViewersAtTheirSpares`.
