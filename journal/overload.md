# Overload that feeds itself

## The problem

On 102 real hosts, [an overload of two spread to half of the fleet](hundred-thousand.md), and never cleared. `sim` had passed those runs, since work took no time there.
The aim is that trouble makes every part send and ask less, and stays where it began.

All figures are from `sim`, on seed 1, by `bench/overload/timeline.py`. The scenarios are in `scenarios/cases/`. Those of [real processes](#on-real-processes) say so.

## The model

A site's `cores` gives each of its relays a CPU. The relay works in rounds, its packets leave when their work is done, and its input waits in a socket of 8,000 packets. The real gauge and the real thinning run on it.

| work | µs of a core | from |
|---|---|---|
| a handshake | 800 | the gauge's own figure |
| a message received, with its bare acknowledgement | 5 | what is left of [the profile](relay-cost.md#two-thirds-of-030) after sending, for 32 a second |
| a batch of up to 8 packets | 3.5 | the kernel's share there, for 46 a second |
| a packet sent; each 1,000 bytes | 0.25; 0.3 | the rest of the kernel's share, QUIC and AES |

They sum to about 480 µs for a viewer's second, where that profile had 490. The sum is measured, and the split is an estimate. It was not fitted again after the relay began to send two frames in a batch.
A site's `uplink` is a rate and a queue that its relays share. The model has no viewers on the relays' cores, no host that several relays share, and one processor for all of a relay's threads.

To be quick, the scenarios give a relay 0.03 cores and 50 seats. **Our first form of that was wrong.** A handshake then stopped the relay for 27 ms, and its own feed took a tenth of its time.
A class that filled 80% of the fleet in 10 s fell to a twentieth of its frames, with no fault at all. We took that for the collapse. But no relay with a whole core has such costs, and with both as they are there, that class has no freeze even with no cure.
It does suggest what a key of RSA-4096 would do on a very slow host.

## What repeated, and what did not

| scenario | before | after |
|---|---|---|
| `all-late`: seats taken from 20 to 32 s, in a class with 150 late viewers | 1,007 | 231 |
| `slow-fleet`: seconds from the CPU's return to 95% of the frames | 13 | 5 |
| `thin-uplinks`: freezes of viewers who never used the slow site | 985, and they went on to the end | 232, and none from 9 s after the fault |
| the same: viewers refused; of them, before the fault | 84; at least 50 | 12; 0 |
| the same: watchers who took a refusal | 0 | 12 |
| `slow-relays`: freezes; evictions | 0; 0 | 0; 0 |
| wavering seats: all answers, for each second of a viewer with no seat | 0.53 to 0.59 | at most 0.5 |

Those rows are of the builds in which each cure was tried. On the final one, `thin-uplinks` refuses and evicts nobody on seeds 1 to 3, and on seed 1 its bystanders have 229 freezes, for 13 s.
We did not trace the 12 evictions, so they may only have moved with the timing.

`thin-uplinks` is the nearest to the real collapse: a fault of 3 s at one site spread to all, and had not cleared 19 s later. Its "before" already has the viewer's budget, which did not help there.
An earlier build with no cure and no batches cleared in about 13 s, so the start of the collapse depends on timing. Two slow relays of 20 never did any harm, since their viewers leave within 2 s.

## The cures

**Seats that were held for nobody.** Behind deep queues, relays drop out of the fleet's sums for a moment. Each time, the audience to be expected was taken anew, newcomers and all, while those same newcomers were still left out of the viewers present.
So each newcomer counted as one more who was missing: 435 of about 520, with no fault, and every free seat was held. The root now leaves them out of both. We had blamed the link gauge.

**A jammed relay takes nobody from other sites** who has a feeder, for 5 s after a queue of 60 ms has held up both its reports and three viewers. This and the last were measured only together, as the rows of `thin-uplinks`.
A relay that is over 95% busy lends no seat either. We saw no gain from that alone.

**A viewer asks only a relay that could be quicker.** It times its spares' answers.

| rule, each added to the last | seats in `all-late` |
|---|---|
| none | 1,007 |
| while the feeder answers, ask no spare whose answers are 150 ms late, and only one on trust | 594 |
| the same while the feeder is silent for no longer than its own lag; batches came with this build | 603 |
| time a hello that is not the newest, since behind a queue the newest is never answered | 609 |
| 75 ms, and no move by choice to a relay that is as late | 231 |

The last rule took longest to find. A spare's round trip was capped at 300 ms and the feeder's was not, so every spare looked nearer. The aim was 150, and the figure includes some 20 seats of viewers who were not late.

**One budget.** Dials, requests and second seats draw on 12 tries, which refill at one in 4 s. With under three left, a viewer that still has a feeder waits from 0.5 to 8 s between tries, less a random part of up to half.
By itself it changed `slow-fleet` by nothing that we could see. It bounds the worst case. Three things had to be exempt or nearly so: the request after a feeder's sudden silence, a move that a draining relay asks for, and the return to WebTransport, without which a far viewer was stuck for 20 s.
A viewer with no feeder, or a starved one, searches as fast as before, since checks 6 and 7 bound its wait.

**Handshakes are not load.** After `slow-fleet`'s fault, a backlog of about five dials for each viewer kept every relay 100% busy for 9 s, so all stayed at 7.5 frames a second. But handshakes yield to the stream.
The gauge now leaves out what they take beyond a sixth, and a viewer that has spent its budget probes a stuttering relay once in 4 s. Those two are the row of `slow-fleet`, together with batches, which made the stream a third cheaper. We did not part the three.
The rest between probes was later taken out. Behind a relay that keeps restarting it left viewers stuck on 14 of 24 fresh seeds of `redirected_back_to_a_flapping_relay`, against 4 without it. The tests of overload pass without it, but the table was not measured again.
The gauge also gives the seats back at once when its readings return to what was usual.

**The gate.** QUIC handshakes had a third of the thread, whether it was idle or full. They now take turns of 0.5 to 5 ms between its other work.

**No second place in a queue.** A joiner dials the same relay by the same carrier again after 3 s, and then after 6, where it did so each second. A browser does not say whether a dial waits or was lost, so it cannot be never.

## What it cost

On the first 110 or so seeds of the search from 95,000,000, 13 failed with most of these rules off, and 14 with them on.

## What spread the trouble in `thin-uplinks`

With the cures above it still had 568 gaps of over 500 ms and 23 viewers stuck. We took the cause to be the slow site's viewers staying abroad. Counting the bytes on each uplink showed another.
Those viewers took 4 of an uplink's 15 Mbit/s. But 2.5 s after the fault all their leases ran out together, and each was sent a key for its membership, at up to 8 Mbit/s. One uplink was offered 98 Mbit/s for 250 ms, and its queue stood at 1.5 s.
The site's reports waited in that queue, so its relays were cut off, and its own viewers left in their turn. The evictions belong to that second wave: they came back in the second row below, and have not shown since the third.

| each added to the last, on seed 1 | gaps over 500 ms | left out | evicted |
|---|---|---|---|
| as before | 568 | 307 | 0 |
| a jammed relay asks viewers from other sites to leave (40 s of the run) | 658 | 384 | 7 |
| their keys start at a 32nd of the rate, double in 80 ms, and fall back with a queue | 8 | 23 | 0 |
| the same, and nobody is asked to leave | 23 | 38 | 0 |
| the fall is by the queue's square, and a viewer that has met a queue goes home (34 s) | 0 | 30 | 0 |
| it takes its unfinished key with it, and the aimed queue is 20 ms, not 30 | 0 | 0 | 0 |

Asking them to leave passed them from one foreign site to the next. Only the viewer knows that a relay at home answers it again, so it decides.
The last row still had 3 to 40 long gaps on seeds 2 to 4, since 24 keys at their least rate were 6 Mbit/s. With a floor that starts near zero and rises by itself, all checks hold on seeds 1 to 4, with 1, 22, 0 and 38 freezes in 34 s.

That pace took a weak radio's jitter for a queue, and one key in `small-fleet` needed 3.5 s, so its viewer was left out. The least queue of the last 80 ms, with a floor that rose half as fast again, cured that, and brought gaps back to three seeds of `thin-uplinks`.
Passing over short spikes did not cure it. The floor now rises faster the fewer such keys a relay has begun, which does both. Two of four seeds of `thin-uplinks` leave somebody out, as they did just before this.

## Probes that fed a queue

When an answer is overdue, a relay sends a further piece every 4 to 8 ms. That is up to 2.4 Mbit/s, and behind a long queue every answer is overdue. In `deep-queues` one frame of 27 kB was sent 140 kB more, into a dip of under 2 Mbit/s.
Probes are now a quarter of the last known queue apart, once that is over 120 ms. On seeds 11 to 14 the worst gap fell from 756, 478, 428 and 894 ms to 409, 377, 294 and 350, and the freezes from 32 to 24.

## One record of tries

The budget above stood beside an older one, for the handshakes that Chromium punishes. Both count recent tries and lengthen a wait, so they are now one record with four rations (`effort.cpp`).

| what had gone wrong | cause | cure |
|---|---|---|
| A far viewer stayed on TCP. | Its one free handshake had gone to a relay that then restarted. | A new seat earns another, if UDP has ever worked. |
| A viewer had no spare in a run of restarts. | The budget put off that dial too. | The first spare is exempt. |
| It then had a gap of 503 ms. | It sounded a path that it knew, for a round trip more on a young TCP connection. | It remembers that large datagrams pass. |
| A viewer with no picture waited 1.5 s for a dead feeder. | A feeder that answers passed for one that serves. | It waits 300 ms. |
| `all-late` took too many seats. | One spare had been timed as slow, and the other was asked on its older answer. | That one must answer again first: 116 seats. |

**A wrong guess.** `two_starved_relays_take_turns` had stuck viewers on 13 of 24 seeds, against 6 before, and we blamed the budget. Cut to 21 s, it has them on 6 of 16 with these cures, on 9 of 16 with all restraint off, and on 2 of 12 in 0.5.0.
A leader there resumes from a frame that no viewer holds, and faults allow no key for 8.3 s. So the bound of 10 s leaves 1.7 s for a key and its replay, which a weak link needs.
The key leaves as early as in 0.5.0, at 16.78 s on average, and is whole as early, at 17.13 s against 17.15. The first fresh picture follows 0.09 s later than it did.

## Second seats, and a hall that loses its relay

**All of this section was taken out again**, and is kept with its scenario and tests as [a patch](overload-shared-queue.patch). It broke five saved scenarios, `small-fleet` among them, and `small-fleet-full` left 34 viewers out.
On ten fresh seeds of the latter, those that left someone out rose from 4 to 7. The wide search rose from 8.6% to 10.8%, on other seeds. We did not find which part did that; A alone may be harmless.
The latest figures of the lecture, the campus, the searches, the simulated tables, the large runs and the outside check were measured with all or most of the patch in, and not again.

The [runs of 100,000](hundred-thousand.md) showed needless second seats, and gaps behind one host's link. `hall-loses-its-relay` has 100 viewers of one relay behind 100 Mbit/s with a queue of 1 s, and frames of a fifth of the size.
Their stream takes about 60. When their leases ran out, their keys offered 640 for 100 ms, since keys were paced only between sites.

These figures are of that scenario played for 36 s, with the leader killed at 28 s. Each row is the sum of seeds 7001 and 7002, but the first is 7001 alone. A hundred seats a run are needed.

| | further seats | freezes | gaps over 500 ms |
|---|---|---|---|
| before (one seed) | 572 | 562 | 133 |
| A: a change is large from 20 ms of the stream's cap | 751 | 439 | 165 |
| A, and B: the key of any viewer who has moved is paced | 464 | 0 | 0 |
| A, and C: once its feeder answers 80 ms late, a viewer first times its spare | 516 | 433 | 161 |
| A, B and C | 361 | 0 | 0 |

A was a surprise. A slide of a fifth of the size is just under the 20 kB that began a spine step, so it was paid for about four times, in the earlier large runs too. C was kept with 90 ms.
B at first took a weak radio's jitter for a queue, and left a viewer of `shaky-podium` out, so at home it aims at 40 ms. At 60 the hall had 4 freezes. C gave `thin-uplinks` three long gaps, so it passes over a feeder in another site that has met a queue.
Both of those cures were chosen on the seed that had failed. Before them, on eight fresh seeds of `thin-uplinks`, long gaps fell from 34 to 17, but those left out rose from 7 to 32.

| final build, seeds 7101 to 7103; before, after | further seats | freezes | gaps over 500 ms | left out |
|---|---|---|---|---|
| 100 Mbit/s, the relay cut off | 1,600, 583 | 1,341, 2 | 322, 0 | 0, 0 |
| 80 Mbit/s, the relay killed | 1,572, 647 | 1,348, 179 | 727, 0 | 0, 296 |

So on the thinner link nearly all become members late, which breaks check 4 in place of checks 5 and 8. We chose the picture.

**The takeover's surge did not repeat** on one machine: not with 240 relays, modelled CPU, shared links or a film in `sim`, nor with 1,000 viewers in `trial`. It showed only when four relays of 15 got the new run 100 ms late.
A spare that shared the pause now gives a feeder that is still heard 150 ms more. That run's further seats fell from 83 to 56, on one seed. We do not know that this was the cause on real hosts.

**Seats in calm** are mostly of weak radios after a burst of loss, and of TCP behind a lost segment. A lossy viewer that has lately used a spare now waits 150 ms before it asks that one again.
In a rough day of 516 mostly weak viewers, on two seeds, further seats were 2,920 before, 3,155 with the rules above, and 2,575 with this one too. None had a freeze. Most such seats remain, since a viewer cannot tell its own silence from its relay's death.

## The search with slow servers

`search --slow` from 97,000,000 failed 24 of 300 seeds, and none in checks 1, 2, 3 or 9. One had evictions and two lost seats. All three fail in the same way with no slow server, for want of a key after a change of leader.

## On real processes

These are `trial --certificate`, on one machine of 32 vCPUs that had other work. A relay that is stopped and started cannot be given 0.03 cores steadily, so the sites' `cores` were dropped, and each fault's share was multiplied by 0.03.

**The first run of `slow-fleet` collapsed:** all 400 viewers stuck, 43 evicted, and no recovery in the 17 s that were left. The relays were not the cause. In 5 s of silence each viewer dials about ten WebSockets, and the kernel takes them all.
When the relays woke, the swarm finished every one of those handshakes before it ran a viewer again, which took one thread 12.7 s. A browser would have heard its old connection at once, and dropped the dials.
The swarm now gives them 10 ms at a time. The same fault then left nobody stuck or evicted.

`slow-relays` in `trial`, once, on seed 7101: all checks held, and none of its 800 viewers had a freeze.

## What no relay can do

Both proofs are for a fleet with no free seat elsewhere. With one, the viewers move.

**A host that loses CPU, or link, once it is full.** Let a relay serve n viewers, whatever reserve it kept. Its host can then fall to less than those n streams need, since the relay does not govern that. From then on somebody gets fewer or smaller frames, or none.
So some watcher is degraded or evicted. All that is left to choose is who, and [thinning the newest first](bugs/k36-short-of-cpu.md) failed check 8 more often than thinning all alike.

**A limit that shows only in use.** Take two hosts that are alike, except that one has a bucket: it gives the full rate until some amount has been used beyond a lower one. Clouds sell both CPU and links so, with buckets that last for minutes.
Any test before the lecture uses a finite amount, and a larger bucket passes it. So the relay sees the same on both hosts, and seats the same number. Either it refuses students on the good host, or it is the case above on the other.
This does not cover a plain slow link with no bucket. [Padding](measured-hosts.md) could find that one early, and is not built.

## What remains

- Until [its keys were paced](#what-spread-the-trouble-in-thin-uplinks), the trouble in `thin-uplinks` still spread, with 617 gaps of over 500 ms and 24 viewers stuck. A viewer that goes home after it has paid its key is still counted abroad.
- After `slow-fleet`'s fault the seats come back to 39 of 56 at once, and the rest slowly.
- A whole fleet that is starved still draws a dial from each viewer every 0.4 to 0.8 s.
