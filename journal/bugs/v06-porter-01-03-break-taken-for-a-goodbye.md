# A broken call was taken for a goodbye

**Closed in 0.8.0,** which [guesses no more](../lecture-end.md#no-more-guesses).

**Found by** an independent test of halls.

**How it showed.** A presenter who stayed on after `lecture end` was shown to the next class after the copying relay's orderly stop, after a stall of the encoder, or after any outage with an SRT latency of 3 s. On a campus the last gave the class to a rival.

**Cause.** Any end within 2.5 s of the last packet that was read counted as a goodbye.

**Fix.** A copy has hung up only if its copier says so, in a last message that is a null packet of MPEG-TS. A direct SRT call has only if the sender ended it within 2.5 s of a packet's arrival, and this process has not just stalled. The rule about stalls holds for RTMP too.
A sender also closes its port when its call breaks. So a refusal there counts as its death only if the call outlasts that by 500 ms, and not just after a pause.

**Tests.** `ingest.ACopy.EndsWithAGoodbyeIfItsPresenterLeavesButNotIfItsCopierDoes`, `ingest.AnSrtCall.*` and `ingest.APresentersPlace.OutlastsABreakButNotAGoodbye`.

**Cost.** A relay of 0.6.0 passes on no goodbye. Until it is upgraded, the next presenter at the address of one who stayed on needs `lecture start` for 5 minutes.

That rule was wrong both ways for a direct call, and [was replaced](v06-herald-01-03-goodbyes.md).

**Still open.** By reading, a refusal still counts if the copy outlasts the presenter's call: when a killed relay is back within 3 s, or when a latency of 2 s or more delays the copy's end. `server.SenderWatch.TakesNoOutageForACrashBehindARelaysLatency` shows the second in made-up time, and is expected to fail. No fix was tried.
