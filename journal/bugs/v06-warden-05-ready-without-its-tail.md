# A recording that lacks its last public seconds is called ready

**Found by** an independent test of [the fix for almanac/08](v06-almanac-05-08-end-after-a-pause.md), of which this is the rest (warden/05). It is open.

**How it showed.** A lone recorder died 12 s before recording was turned off for good. The relays restarted and lost their backlog, and the recorder returned before the end. About 310 public frames were missing, and the list said `ready` (2 of 2).

**Cause.** `Timekeeper::keep_fed_at` takes any feeding in a pause as proof that it has all from before.

**What was tried.** Nothing, since it was found at the end of the work on 0.7.0. A fix must know whether the backlog has closed the gap, or it calls whole recordings `damaged`, as in almanac/05. The frames are lost either way.

**Test.** `recorder.EndAfterAPause.IsLackingIfItCameBackOnlyInThatPauseAndGotNoBacklog` is expected to fail.
