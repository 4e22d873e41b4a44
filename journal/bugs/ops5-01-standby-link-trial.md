# ops5/01, 02, 04 and 05: the trial of a standby's link can be wrong

**Found by** an independent test of the fix of ops4/03, which added that trial.

| id | how it showed | cause | state |
|---|---|---|---|
| 01 | A standby on 2 Mbit/s was ready after a restart, and its takeover gave under one frame a second. | The trial runs at once, while the known need is about zero, and is not repeated as that grows. | open |
| 02 | So was one behind a shaper with a bucket of 128 kB. | The train of 75 kB fits in the bucket. | open |
| 04 | With 5 Mbit/s between the encoders, a good standby stayed "not ready". The trial caused this. | That way is asked for the rate of all the relays' copies. | open |
| 05 | A moved standby was "not ready" until its old host was stopped. | The retired host still sent heartbeats. | fixed: it sends none |

**Why three are open.** No cure was tried. Repeating the trial would mend 01, and show 04 to more fleets. The right trial is paced over seconds, and goes to the relays.
The trial was kept, since a false "ready" costs the class its picture, and a false "not ready" changes no election.

**Tests.** `PairTest.AHostThatWasMovedAwayDoesNotSpeakForTheStandby`. `AStandbyThatStartsOnAThinLinkIsNotReady` shows 01, and is marked `standby-link-trial`. 02 and 04 have no test of their own.
