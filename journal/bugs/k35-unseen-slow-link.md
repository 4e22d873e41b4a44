# K35: a relay did not see a link that is full with no queue

**Found by** `bench/overload/slow_link.py` with a queue of 5 ms, where viewers got 2.7 frames a second.

**Cause.** A relay knew its own full link from a building's only by the wait of its messages to its parent. Behind a policer, a short queue or `fq_codel` they do not wait.

**Fix.** It now also goes by what its viewers have confirmed. The link is full when for 3.5 s half of them lack over 15% of the frames, and none has had them all with a usual loss.
To judge by viewers [had been rejected](../slow-relay-link.md), since one building's full uplink would close every relay. One whole viewer outside that building now clears the relay, and a figure is forgotten as soon as the link calmly carries half as much again.
That last rule also cures the minute of false refusals after a short jam ([K11](k11-false-refusals.md)).

| `slow_link.py --queue-ms 5 --seed 11`, one run each on a busy machine | before | after |
|---|---|---|
| the worst viewer's frames a second, over 38 s | 3.5 | 28.2 |
| admitted meanwhile | 88 | 1 |

**What failed.** The first figure was taken over the newest samples. Viewers count as short for 1.5 s after the link has recovered, so the figure rose to the healthy load, and nothing could disprove it.
Four viewers on thin links of their own would have closed a relay. A least number of eight left five viewers behind a policer for good, so a viewer that waits in a long queue is no evidence instead.

`fq_codel` itself was not tried, since the test machine's kernel lacks it.

An independent test then closed healthy relays in three ways (move5/04). Viewers on WebSocket or with 2% loss were no witnesses, and a figure outlived its dip if the lecturer only typed.
Any whole viewer with under 10% loss now clears the relay, and a guess is dropped once the viewers who stayed are whole. With no limit on the loss, one lucky viewer hid a real policer.
So a lone relay behind a policer admits again while the screen is calm. `operations.thin_links` then showed a relay that blamed itself for the encoder's full link, so viewers are judged only by the frames that reached the relay in time.
At first a relay that got a tenth of its frames late judged nobody, and an independent test found it blind to its policer while the encoder stuttered (core7/04).

**Tests.** The `OverloadedRelay` cases, `AJamOfAMoment`, and the policer of `operations.thin_links`. `BehindAPolicerAdmitsNobody` and `AJamOfAMoment` were expected failures before.

**Cost.** Viewers suffer for about 4 s before they move. A relay whose viewers are all behind one building's full link takes that for its own. It passes them on if another has room, and then keeps few seats for a minute or two.
If that is so at every relay, newcomers are refused until the link recovers. No server can tell the two cases apart, and the fleet page names both.
