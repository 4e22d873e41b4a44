# The last relay that served said "Full" with seats free

**Found by** `search --wide`, on seeds 11000232, 11000948, 11000997 and 11001173.

**How it showed.** A relay drained while the only other was down, cut off or draining too. In the last 5 s of its timeout it told joiners that the lecture was full. In 11001173 it also turned away 13 of its own watchers, who had tried a relay beyond a split, and so evicted them.

**Cause.** It closes at the last call whatever the map says, and a closed relay has no seats.

**Fix.** While no other relay serves, it still seats a viewer who has no frames from elsewhere. It goes on asking all to leave. It also seats one whom it has sent on and who comes back with no seat, if the others have room (11000015 and 11000300).

A viewer who only wants to move is not taken by a relay whose leader makes no frames, or is on another line and lacks the votes for a key. Each of those two rules alone still left 11001173 its gap.

**What failed.** Staying open at the last call is simpler, but its viewers then do not try a relay that the map has lost (`Permit.IsNotAwaitedToTheEndOfTheTimeout`).

**Tests.** `Permit.ThatNeverComesCostsNoJoinerAFreeSeat`, `AJoiner.IsSeatedByADrainingRelayIfItCannotReachTheOther` and `AViewerOfADrainingRelay.DoesNotMoveToWhereNoKeyCanBeMade`.

An independent test on real processes then found that a lecture's only relay still did so, since it never counted as the last (`AJoiner.IsSeatedByTheOnlyRelayAtTheEndOfItsDrain`).

**Cost.** Such a joiner has its picture only until the relay restarts, and can keep a drain going until its timeout.
