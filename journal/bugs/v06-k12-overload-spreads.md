# Overload does not always stay where it began (open)

**Found by** playing `scenarios/cases/thin-uplinks.json` on fresh seeds. It is [the nearest model](../overload.md) of the collapse among 100,000 viewers (K12).

**How it shows.** Of seeds 701 to 725, 11 broke a promise before [the gauge's change](v06-k14-still-screen-reads-as-a-slow-host.md), and 10 after it. Viewers are left out of the membership for a moment, or have gaps of over 500 ms. The saved seed passes narrowly, and two trial changes of the gauge each turned it red.

**Cause.** Not traced. In the one run that we read, no relay had more viewers than CPU seats, so the gauge is not it. The keys of the viewers who move are the next thing to look at.

**Test.** `OverloadBehindThinUplinks.StaysAtItsSiteOnAnotherSeedToo`, expected to fail (`overload-spreads`).

## Not reproduced

**A crowd that freezes those who watch (K65).** `bench/overload/crowd.py` holds all twelve checks in `sim` with one core for each relay. On real processes we gave the relay one thread, and ran the 30 watchers in a process apart from the crowd of 3,000. They had no freeze in three runs. So the old freezes may have been those of the swarm, which they had shared with the crowd.
That is no proof: the crowd's swarm ran 2.5 s late and then out of file descriptors, so the crowd came more slowly than planned.

**A hundred lectures (K43), 100,000 viewers, and the failed checksums of 0.3.0 (K28)** were not run again.
