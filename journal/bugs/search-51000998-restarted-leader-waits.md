# A leader that restarts waits 2 s for a majority that it had not needed

**Found by** the fault search, in seeds 51000998 and 51000972.

**How it shows.** The leader is killed for 0.1 s while half of the relays and the standby are lost or cut off. The students of the other half freeze for 2.3 s. A lone encoder would go on within about 0.5 s.

**Cause.** An encoder that hears only half of the relays or fewer waits 1.6 or 2 s, so that a short split makes no second leader. That also holds a restarted leader, which would have gone on for those relays had it lived.

**Tried and undone.** It led as soon as it had the picture, if most relays that it heard were last led by it and had had nothing for 300 ms, and the other encoder fed none of them. That took the test's gap from 2.7 s to under 1.2 s.
These are the results of `search --encoders 2 --split --no-tree`, together with [the fix of the held key](search-51000075-key-dropped-as-votes-come.md):

| seeds | failed before | cured | failed anew |
|---|---|---|---|
| 700 from 53,000,000 | 158 | 8 | 3 |
| 600 from 55,000,000, not looked at before | 173 | 6 | 10 |

In the first set students saw 0.2% more frames. But most of the new failures are keys and gaps of check 5. They were not traced; the likely cause is a second leader in a split that would have healed during the wait.
The restarted leader cannot tell that from the loss of a site, so the rule traded one broken promise for another.

**Also tried.** Any encoder led at once for relays that had already starved for some time, whoever had led them. On the first set, with the rule above and a sooner old key, 147 failed without it, 148 with 2.7 s, and 156 with 2 s.

**Tests.** `Leadership.NorDoesALeaderThatRestartsAsTheStandbysSiteIsLost`, marked `long-gap`. `ALeaderThatRestartsLeavesItsRelaysToAStandbyThatOneOfThemReaches` passes, and is there for the next cure.
