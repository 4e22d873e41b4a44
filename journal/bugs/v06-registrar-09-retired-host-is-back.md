# A retired host that was silent for 30 s was back in service

**Found by** an independent test of control and the operator's tools.

**How it showed.** A retired relay stood still for 35 s, went on, and got the next lecture.

**Cause.** It was forgotten by its silence alone, and then looked like a newcomer.

**Fix.** The bulletin keeps the life of each forgotten host, in the optional `retired_lives`. The same process is still retired.

**Test.** `Campus.ARetiredHostJoinsAnewOnlyIfItIsStartedAgain`, which fails without the fix.

**Limit.** If control restarts in the same 30 s, it does not know that life.

**Cost.** About 30 bytes of the bulletin for each, for at most 1,000.
