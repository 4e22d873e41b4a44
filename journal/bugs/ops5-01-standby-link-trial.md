# ops5/01, 02, 04 and 05: the trial of a standby's link could be wrong

**Found by** an independent test of the fix of ops4/03, which added that trial.

| id | how it showed | cause | fix |
|---|---|---|---|
| 01 | A standby on 2 Mbit/s was ready after a restart, and its takeover gave under one frame a second. | The trial ran at once, while the known need was about zero, and never again. | The leader tells its peak rate, and the trial is repeated as that grows. |
| 02 | So was one behind a shaper with a bucket of 128 kB. | The train of 75 kB fitted in the bucket. | A trial is 16 trains, 50 ms apart, and is faster than the stream. |
| 04 | With 5 Mbit/s between the encoders, a good standby stayed "not ready". The trial caused this. | That way was asked for the rate of all the relays' copies. | The trains go to up to four relays, and each is asked for its share. |
| 05 | A moved standby was "not ready" until its old host was stopped. | The retired host still sent heartbeats. | It sends none. |

**Why trains, and not a paced stream.** Two encoders often share one uplink. A paced copy of the leader's traffic would fill that, harm the class, and fail a standby whose takeover would work.
A burst is timed at the link's whole width, and the next waits for the answer, so the leader waits behind about 60 ms at most.

**What failed.** At first the standby measured the stream by itself, and tried again as soon as its figure had grown. On 5 Mbit/s it was ready for its first 4 s. On 14 Mbit/s that both encoders shared, the page said that the leader's link had been full for 10 s.
A new trial now also waits out the burst that calls for it. On a shared link with no room for the stream's own bursts, the lead changes with this trial as with the old one.

**Tests.** `PairTest.AStandbyThatStartsOnAThinLinkIsNotReady`, `AHostThatWasMovedAwayDoesNotSpeakForTheStandby` and `TrialTest.*`. `StandbysLinkTest` in `operations.thin_links` has 02 and 04 on real processes.

**Cost.** A trial sends 300 kB or more to each of up to four relays, and 16 small messages back from each. While it fails, a short train goes out every 750 ms. A standby that was ready stays so for up to 8 s after the stream has outgrown its link.

**Still open** (`policed-standby`). A policer passes the start of each train at full speed and drops the rest. So does a wide link with a short queue, which would carry the stream. Only a paced stream tells them apart, with the harm above.

**Since then.** The trial [finds a policer](../unknown-status.md). From relays that are 100 ms away its trains load the link to only about 60% of the need, so it misses one that passes over half. Longer trains would hold a leader on the same link up for over 110 ms, and cause a takeover.
