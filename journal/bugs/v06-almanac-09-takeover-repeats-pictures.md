# A takeover still plays a few pictures again

**Found by** an independent check of clients' records (almanac/09), after [the fix for longer repeats](v06-record-11-takeover-repeats.md). It is fixed by [the sender's stamps](../sender-stamps.md).

**How it showed.** On busy cores the picture went back by 3 to 5 pictures in 7 of 30 takeovers, and by 7 in one other. The recording had most of those too.

**Cause.** By reading, one late packet raises a standby's delay, and an excess of up to 200 ms falls by only 6 ms in 2 s. The test shows that in made-up time. It was not traced on real processes.

**What was tried.** Nothing. An encoder that does not lead could drop its spare delay at once, but it might then be ahead of its leader, and skip pictures. Nothing is lost, so worse bugs came first.

**Test.** `input.AStandby.KeepsTheLeadersDelayThoughOnePacketWasLate`.
