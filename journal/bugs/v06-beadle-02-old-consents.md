# Old consents ended a live lecture

**Found by** an independent test of [the relays' kept end](v06-porter-04-forgotten-end.md).

**How it showed.** With control down, a lecture overran and had a dropout of 4 s. Later one relay was split off with an encoder that had no source. It ended the lecture, and after the split told the others, whose presenter was on.

**Cause.** A relay asked at the first moment with no source, and kept the consents for good. Spreading the end took that mistake from one relay to all.

**Fix.** It asks only from 9 s into an absence, and drops the consents when that is over. A relay that is fed a live source gives none, so the vote is not won as a split heals either. [A dropout just then](v06-verger-01-dropout-as-a-split-heals.md) took one more fix.

**Tests.** `EndVoteTest.IsNotWonInASplitByTheConsentsOfADropout` and `IsNotWonWhileAnotherRelayHasThePresenter`.
