# K31: healthy viewers were left out of the membership

**Found by** the fault search and the customer's `rough-tree` (`membership.left_out`). We sorted 35 failures in 500 seeds of `--wide`, 5 in 600 ordinary seeds, and the saved scenarios.

| cause | where | state |
|---|---|---|
| A hub hears nothing and goes on reporting. Its children's age and its own both count as staleness, so the root skipped it after 0.77 s, just before they moved. | `rough-tree` | fixed |
| A hub merges a report that is nearly too old, and the root then skips the whole hub. | `grafting` | fixed |
| A relay is cut from its viewers for 1.3 s while spares feed them. It took their silence for trailing, and demoted them for 630 ms. | `double-trouble` | fixed |
| A relay that is fed through another asks the encoders for a place. A standby that had just started gave it one, since it learned that it had no run only once it had a child. | `joiner_makes_do_with_an_old_key` | fixed |
| A drain in a fleet with no free seat ends by its timeout, with viewers on the relay. | 29 of the 35 | the records were wrong |
| The cut from the viewers lasts 1.35 to 1.5 s, or comes again before they are heard. | `left-out`, `search-10034407` | open |
| The counter of a guest is killed. The viewer waits 1.5 s for it, then 1.65 s before its next tenure, and then for its key. | `restless-class` | open |

**Fixes.** The root declares nothing while a report with members is too old, at any depth, for up to 1 s past the limit. It did so only for a child's own report.
When most of a relay's members fall silent together, each stays for 1.5 s from its last progress, and the relay reports no frames meanwhile. So no declaration counts a viewer that may trail.
We did not do that for a single silent viewer: in a large class some viewer is always silent, and no frame would ever be common.
An encoder with no run counts no relay that the other one feeds.

**Tests.** `Root.WaitsForAHubWhoseReportRestsOnAnOldOne`, `SilentMembers.*` and `Root.ThatHasJustStartedCountsNoRelayThatTheOtherEncoderFeeds`.

**Cost.** In those faults the common frame stands still for longer: up to 1 s behind a hub, and about 0.3 s behind silent viewers.

**Why the longer cut stays.** A viewer speaks every 75 to 150 ms, so a cut of 1.4 s can be a silence of 1.6 s. The relay sees the same when its viewers have stalled for that long, and must then have removed them. Only check 4's allowance could pay for both.

Of 12 such seeds in 1,500, 6 are heals of a split and 3 are cuts from the viewers. In one, a relay with 87% loss held the common frame back for 3.7 s, so that all relays dropped their members for 630 ms. Two relays that are lost 1.1 s apart did the same (seed 18 of `--wide`).
Once the common frame is 3.3 s old, the root now stops waiting for any child, and a relay demotes those on probation. So only they are left out. The root's change alone did not cure that seed. `Root.WaitsForAHub…` and `WideSearchSeeds` show it.

**The drain that times out.** The relay exits with viewers for whom the fleet has no seat. They are dropped with it, and check 4 demands a key of each, which the system sends. But the records named no fault, so the checker saw viewers that nothing had touched.
`sim` now notes that exit as a `kill` of 50 ms, so the key is demanded and check 11 applies. It does so only if the scenario's viewers outnumber the other relays' `max_viewers`: a drain that is merely slow still excuses nothing, nor does any in `trial`.
The first form asked the draining relay for the fleet's free seats. A second reader found that kinder than the promises, since relays that wrongly call themselves full would have excused each other.
The tests are `ADrain.ThatTimesOut*`. Such a relay's viewers still have a gap of 0.6 s, since the relay is back within the playout delay (`long-gap`).

## A counter that dies just before the viewer gives up its seat

**Found by** `joiner_makes_do_with_an_old_key`, in which a far viewer was a member again 10 to 71 ms too late on 6 of 60 seeds.

**Cause.** The viewer gave up its seat under 300 ms after the relay's last packet, and counted the silence anew from then. That added 0.26 s to the waits of 1.5 s and 1.65 s, and the key's 1.2 s.

**Fix.** A counter's silence runs from when it was last heard. None of the 60 seeds now leaves a viewer out. The test is `AFarViewer.WhoseCounterIsKilledIsAMemberAgainWithinFiveSeconds`.

**Tried and not kept.**

| change | result |
|---|---|
| Dial the former counter again, in case it has restarted. | 2 of the 60 seeds still failed, and it costs each viewer a handshake. |
| Start the wait of 1.5 s once any seat answers, and not only the feeder. | It gains 0.17 s. In 6 runs with cuts of 3 s, left-out viewers went from 2 to 0. In 6 with cuts of 1.29 s, needless keys went from 1 to 3. |

**`small-fleet.json`, seed 2, at a11951b.** Two viewers are left out when relay 6 is cut from its viewers for 3 s.
One is a member again 88 ms too late, by the sum of those waits. The other had taken a second seat 60 ms before the cut, so that no block ever touches it, and it is no member for 3.9 s.
Its counter must drop it, and no other relay may send it a key before 1.5 s. Only a feeder that passes reports on to the counter could cure that, which is not built (`left-out`).

**`small-fleet.json` at full size, before and after this fix and [the new rule for spares](redirected-in-a-failover.md).** It now fails on each of its seeds, by one viewer of 3,000.

| seed | a11951b | 9ccc96e |
|---|---|---|
| 1 | One is left out for 2.9 s at relay 6's cut. | The same. |
| 2 | Two are left out. | One is, for 112 ms. |
| 3 | All twelve checks hold. | A far viewer has a gap of 525 ms when relay 9 is cut off (`long-gap`). |

In seed 3, both spares and the next relay were offered with 40 to 70 free seats, and all turned the viewer away. Those two changes alone bring it about. We ran too few seeds to tell whether it is more than a shift of timing.
