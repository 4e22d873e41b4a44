# A retired host that was silent for 30 s was back in service

**Found by** an independent test of control and the operator's tools.

**How it showed.** A retired relay stood still for 35 s, went on, and got the next lecture.

**Cause.** It was forgotten by its silence alone, and then looked like a newcomer.

**Fix.** The bulletin keeps the life of each retired host, in the optional `retired_lives`. The same process is still retired.

**Test.** `Campus.ARetiredHostJoinsAnewOnlyIfItIsStartedAgain`, which fails without the fix.

**What failed.** At first the life was stored only as the host was forgotten, so a restart of control in those 30 s lost it. An independent test of the fix found that (`lectern/02`), and the test now has such a restart.

**Limit.** A host that this control host has never heard, and that is retired, joins anew if it comes back after 30 s.

**Cost.** About 30 bytes of the bulletin for each, for at most 1,000.
