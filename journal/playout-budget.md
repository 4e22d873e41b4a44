# A playout budget

This replaces the playout of [parity and playout](parity-and-playout.md), and [the versions](versions.md). It landed in 2f64c8c. The loser, with three versions of each
capture and about one frame in hand, is a883fd4. The sound's half is in [sound](sound.md), and the ratios on real processes are in [baseline](baseline.md).

## The problem

Two rounds of tuning left the lecture's worst gap at about 250 ms. The design held the median delay at 66 ms, so every late frame was a freeze. A prototype showed that
delay alone does nothing, and that spreading the frames in hand over a coming hole does. It had 30 settings.

## The model

1. A frame is due a fixed delay after its capture: the budget, or more where the gate needs it.
2. When the next frame is overdue and n frames are in hand, the next is shown no sooner than 95 ms / n after the last.
3. No frame in hand waits more than 95 ms.
4. A replay keeps only the frames that it needs to last 200 ms.

The prototype estimated how long each hole would last. Rule 2 needs no estimate, and the same division gives the speed of catching up afterwards.

The delay for a far viewer is worked out from its round trip, as the larger of 2.7 round trips and a term that grows five times as fast as the round trip, and is not learned. Sound needs a point that
is right in the first second and then stands still. A learned point is also blind to the frames that came too late to be sent at all. A running 90th percentile
of lateness moves the point further back on links that need it, and is two numbers where there were 256 samples.

## Choosing 240 ms

The picture is smooth from 160 ms. The sound decides. With a fifth of the lecture's viewers, seed 1, in holes a minute:

| delay, ms | 120 | 160 | 200 | 240 | 300 |
|---|---|---|---|---|---|
| all viewers; target 0.05 | 0.43 | 0.13 | 0.034 | 0.023 | 0.011 |
| the worst class; target 0.5 | 3.1 | 1.07 | 0.23 | 0.14 | 0.03 |

At 200 ms the rough day only just passed, with 0.046. 240 is the most that stays under the target of 250 ms for the median on real processes.

## What each rule buys

`sim`, one run each, seed 2, on the lecture cut down to 376 viewers who are mostly on weak and far links, with five times the far outages. The worst gap is always a far viewer's, just after an outage.

| switched off | worst net gap, ms | verdict |
|---|---|---|
| nothing | 126 | |
| a spine frame's confirmation is never held back | 151 | kept |
| probes in an outage come twice as often | 150 | kept |
| a third of those probes carry an inner frame | 148 | kept |
| a lone spine frame after a break waits a seventh of a round trip | 147 | kept |
| a far joiner waits for three frames, and not two | 143 | kept |
| more parity for the inner frames of a replay | 134 | deleted: within the noise |
| a backlog limit by the time that is left | 126 | deleted |
| a rule that sends one inner frame with each step of a replay | 126 | deleted: the heads of a step's groups never expired anyway |
| the encoder codes a late capture although a newer one waits | 126 | kept: on `heavy-content` it takes the uneven share from 2.2% to 1.4% |

Also deleted: the chain and flat versions and their budget, double repairs, the room for the latest frame, the first half minute's percentile, the guess from a key's loss, and holding back a replay while the source is lost.

Showing a first picture on a timer, a round trip less 20 ms after the key, made first pictures only 30 to 50 ms sooner at p99, and the worst gap 156 to 177 ms.

## After the first trials

On real processes the far class alone set the worst gap: 201, 134 and 130 ms on seeds 201 to 203, with no freeze. The traces showed a replay that was safe but thin: one spine frame and
one inner frame for each round trip at the gate.

| change | far viewers' worst net gap in `sim`, ms | verdict |
|---|---|---|
| none | 127 to 141 | |
| every frame that cites the viewer's position goes with each step of a replay | 103 to 117 | It made 88 to 95 freezes in `heavy-content` and `satellite`, whose replays then never gained on the live edge. |
| the same, only where the round trip is over 70 ms and a step takes under half a spine period | 103 to 117 | kept |
| replayed frames at least 33 ms apart | no better | dropped |

The far class now waits up to 1.5 times the budget, which leaves room for one resend behind the gate. We first gave every viewer 3.2 round trips, and that added 38 ms to the median of `egress-full` at a budget of 64 ms.
The extra frames cost bytes, which parity paid for: under 60 ms two resends
fit the budget, so the tolerated failure there grows with the fourth power of the shortness and not the third. Cutting parity from 120 ms down added 4 ms to `egress-full`. The round trip that admits the extra frames is the least one, since a crowded radio's queue passed for a far link and its age p99 rose from 1,427 to 2,015 ms. Before those two corrections, on the whole lecture in `sim`, seeds 1 and 2, the worst gap was 106 and 150 ms, at 1.685 times the frames' bytes.

The price is a late catch-up on `heavy-content`, seed 2: one far joiner, whose key was 3.5 s old, took 4,154 ms against the promised 4,000, since it now keeps frames in hand while it catches up. Eight other seeds hold.
Asking for a key 300 ms sooner changed nothing.

## Other scenarios

The prototype made `satellite`, `dips` and `bufferbloat` worse. Our first model did too, in other ways.

| first model | cause | cure |
|---|---|---|
| `satellite`: 26.9 fps at 170 to 240 ms, against 29.4 | The heads of a step form a chain, which falls behind past 133 ms. The flat version had hidden that. | the second term of the far viewer's delay |
| `shared-radios`: 206 freezes | At 12 fps, frames in hand were spent in a burst and a long gap followed. | The 95 ms grows to 2.5 times the usual gap, up to 250. That gave 120, against 331 before the budget. |
| a decoder of 4 fps was 1.1 s behind | It kept five overdue frames. | The reserve follows the round trip. |

## Switching the older rules off

The budget had left the rest of the path as it was tuned for one frame in hand, and a few scenarios were worse than in 0.3.0. `bench/simulated/figures.py --before OLD` shows both builds side by side.
We put a switch on each of about 45 rules, and ran `sim` with two to four seeds on `dips`, `heavy-content`, `crowded-radio`, `bufferbloat`, `thin-links`, `shared-radios`, `websocket`, and the lecture cut down to its
weak links. Each rule ran on the scenarios that it could affect. The worst gap of a run turned out to be too noisy to choose by: a rule that changed nothing else moved it by a third. So we counted the gaps over 100, 150 and 300 ms,
and wrote two scenarios that repeat one trouble: about 200 outages of far viewers, and 180 far joiners.

Three regressions had a cause that we could remove.

| seen | cause | cure |
|---|---|---|
| `bufferbloat`: gaps of 550 to 1,180 ms after a dip | The sender took a silence at the receiver for a lost tail. A deep queue looks the same, so it was fed resends. | The rule is deleted, and probes bring the tail. The worst gaps of four seeds went from 551, 1,180, 202 and 431 ms to 170, 337, 278 and 354. |
| `heavy-content`: a far joiner missed check 8 | Steps of eight captures and the extra inner frames both slowed its replay. | Both are deleted. Either deletion alone cured it. |
| WebSocket at 100 ms and 4% loss: 11 freezes, as in 0.3.0 | The delay had room for one resend by TCP. | It has room for two: 6.5 freezes, and 26.5 fps against 24.6, for 80 ms more delay. |

With the extra frames gone and a slower replay, far joiners had gaps of 120 to 140 ms. A replay skipped to the next spine frame, and threw away its own reserve on the way. It now skips only what lies before the reserve.
No joiner's gap was over 95 ms after that, so the wait for a third frame could go too.

Also deleted, because no figure moved: more parity for a replayed frame, making up for overtaken packets, a table of backlog limits (now one limit divided by the frame's level), joining a lull on a guess that the link is shared,
holding the spine's need back at a deep queue, repeated feedback while a frame lacks pieces, and hiding what comes through a jammed link. Three deletions have a price. Without the short step, fast scrolling
costs 2.90 times a chain, against 2.73. Without the extra frames and the lost tail, far viewers with repeated outages have 5.8% of uneven time against 4.1%, and a lowest frame rate of 28.8 against 29.1.

These rules looked needless and were not.

| switched off | what happened |
|---|---|
| leaving out inner frames while a spine frame waits | `dips` had 24 freezes against 37, but `crowded-radio` fell 3.6 s behind. A budget for the whole step failed in the same way. |
| the wait for a missing frame; nearer references on a still screen | The lowest frame rate on `heavy-content` fell from 29.4 to 29.0 and 29.1. |
| a lone spine frame's wait; keeping an expired frame that is past all that the viewer holds | There were 40 and 47 gaps over 100 ms in 200 far outages, against 12. The wait is now a quarter of a round trip, after any stop of 95 ms, which gives 3 to 4. |
| the slower key for membership | A relay's death under a shared radio cost 65 freezes against 34. |
| asking for the next key early, with the anchor's test for a queue | The first picture's p99 went from 1,022 to 1,225 ms. |
| the spare's first window | `bufferbloat` broke check 5 eleven times in four runs. |
| the spare's guards against a jammed link | Only `building-returns` showed it, with a third fewer viewers live in time. |
| skipping to a spine frame | A decoder of 4 fps fell 1.9 s behind. |
| taking back a failed jump; the detector of heavy loss; feedback after a pause in the pieces | The tests of a starved radio's fairness and of a building's bytes failed, though narrowly. |

### Spreading further, which lost

Rule 2 covers at most 95 ms, however many frames are in hand. In eeb6ed9 the presenter expected a hole to go on for three times as long as it had lasted, and spread its frames over that. a10ce56 takes it back.

| seeds 1 and 2 | rule 2 | spread further |
|---|---|---|
| `heavy-content`: freezes | 4.5 | 1.5 |
| `crowded-radio`: freezes | 181 | 137 |
| the lecture's weak links: uneven | 0.66% | 1.73% |
| of 400 random mixes of faults, those with a gap that breaks check 5 | 18 | 25 |

The last row decided, though other changes are in it too. Frames that last longer can outlast a kill of 500 ms. The student's freeze is then shorter, but no block touches it any more, so 500 ms is owed where seconds were.
Spreading further only while pieces are arriving avoided that, and gained nothing on `heavy-content`.

### A building that returns

When 200 viewers behind one link come back after 12 s, each new sender takes the building's queue of 50 ms for the path, and believes in its first rate of 20 Mbit/s. It judged the replay at 2.65 s, just over its
limit of 2.5, and sent a key beside it. Then the last viewers got no larger a share than those who were live already.

| seeds 1 to 3 | live within 5.5 s, of 200 | live within 9 s |
|---|---|---|
| as it was | 55 to 75 | 164 to 191 |
| judge by the least round trip | 79 to 98 | 190 to 199 |
| allow a replay 3.2 s | 118 to 131 | 197 to 199 |
| **and let one that is two steps behind push half as hard again** | 129 to 150 | 200 |
| and twice as hard | 138 to 157 | 200, but links of 1-2 Mbit/s lost 5% of their frames |

### On other seeds

These are the worst of seeds 201 to 203, or of 201 and 202 for the large scenarios, at bd4992e. Nothing was tuned to them.

| worst gap, ms; freezes | 0.3.0 | before this pass | after it |
|---|---|---|---|
| `lecture` | 221; 6 | 120; 0 | 149; 0 |
| `rough-day`, raw | 311; 23 | 211; 1 | 158; 0 |
| `rough-tree`, raw | 348; 4 | 109; 0 | 137; 0 |
| `quarrybend`, raw | | 149; 0 | 157; 0 |
| `bufferbloat`, the deep queue | 452; 8 | 413; 4 | 290; 3 |
| `heavy-content` | 367; 101 | 392; 9 | 363; 11 |
| `dips` | 375; 77 | 421; 40 | 562; 40 |
| `lossy-encoder` | 191; 0 | 131; 0 | 257; 1 |
| `crowded-radio` | 699; 144 | 857; 237 | 718; 199 |
| `satellite`, geostationary | 843; 0 | 887; 8 | 1,224; 8 |
| WebSocket at 100 ms and 4% | 533; 10 | 372; 15 | 373; 12 |
| WebSocket at 100 ms and 8% | 831; 140 | 694; 106 | 767; 113 |

The lecture and the rough days still miss their targets, and three of those four cells are worse than before. We suspected the deleted rule for a lost tail, since most of the worst gaps are on `campus_weak`.
But 600 such viewers had 1.5 gaps over 100 ms in a run without the rule, and 2.5 with it. A worst gap is one event in 8 million frames, so two seeds cannot tell these builds apart, and the pass did not improve it.
Covering 140 ms in place of 95 did lower those counts on weak links, and tripled the uneven time on `campus_weak`. We [tried it again](#what-was-tried-for-the-worst-gap) later.

## The last pass

This pass is 60fc834 to 3d732e3, on top of 50142dd. It chose by counts of gaps on scenarios that repeat one trouble. *Weak* is 300 viewers on `campus_weak` who join over 21 s, with two slide flips every 5 s.
*Far* is 54 far viewers with two outages every 1.3 s. *Joins* is 575 weak and far viewers who join within 6 s.

### Where the worst gaps come from

We traced about fifteen of the longest gaps in `sim`. The frames in hand cover a hole of about 300 ms, and each gap was a longer hole or an emptier hand.

| who | the events | gap, ms | now |
|---|---|---|---|
| a joiner on weak Wi-Fi | Its replay kept two frames, since the reserve followed the round trip. A burst of loss then took the next step. | 150 to 185 | The reserve is 200 ms on every link. |
| the same, at its first picture | It starts with the key and one frame. Both frames of the next step are lost in a burst, and so are their resends. | 145 | This is the lecture's seed 202. A third frame would delay the first picture. |
| a far viewer after an outage | It holds three frames, and the next is a slide flip. Nothing can follow the flip until it is confirmed, a round trip later. | 123 to 148 | This is seed 201. The gate sets this floor, so 100 ms cannot be met at a round trip of 140. |
| weak Wi-Fi at a takeover | The takeover uses up most of the frames in hand. The new leader's first frame then meets heavy loss, and takes 340 ms, mostly by probes 8 ms apart. | 219 | This is `quarrybend`'s seed 202. |
| weak Wi-Fi on the relay that loses 60% | One frame took 130 ms to arrive, and the next 90. The spare was asked only as the last frame in hand was shown. | 155 | This is `rough-day`'s seed 201. |
| weak Wi-Fi behind a far encoder | A slide flip reached the relay 90 ms after it was made, and then took 400 ms and twice its bytes to cross the link. | 257 | `lossy-encoder` had this on one seed of ten. Seeds 201 to 203 now have 110 ms at worst, which may be chance. |

### What was tried for the worst gap

Each cell counts the gaps over 100, 125 and 150 ms. A row compares with the figures in its brackets, which are from the same seeds.

| change | gaps | its price | verdict |
|---|---|---|---|
| a reserve of four frames on every link | weak: 16, 4, 3 (32, 11, 7); joins: 9, 6, 2 (19, 8, 3) | A joiner is live about 0.2 s later. Decoders of 4 fps need it to shrink with the frame rate. | kept |
| covering 140 ms in place of 95, with no gap longer | weak: 2, 1, 0 (8, 2, 1); the lecture: 3, 0, 0 (3, 0, 0) | Uneven time doubled on weak links. With the fourth row, 17 of 400 random mixes had a gap that breaks check 5, against 14. | dropped |
| probes that quicken as a silence goes on | weak: 4, 0, 0 (10, 4, 3) | They feed a deep queue: `bufferbloat` had 44 freezes against 31. | dropped |
| an average round trip that falls four times as fast | joins: 11, 3, 0 (14, 8, 2) | Far viewers on WebSocket broke check 5 sixteen times against seven. | dropped |
| probes that do not wait while answers trickle in | weak: 8, 0, 0 (6, 3, 3) | `deep-queues` broke check 5 45 times against 6. | dropped |
| resends sized for three times the link's loss | 300 weak viewers in the lecture: 7, 3, 1 (13, 6, 2) | It cost them 4% more bytes, and the target has under 1% to spare. | dropped |

So whatever helps in a radio's burst does harm in a deep queue, because the sender sees the same silence in both. A spare that begins with parity is still untried on this version.
On the lecture's unused seeds the worst gap did not move, since a first picture and a far outage set it.

### The rate after a dip

In `dips` we found a flip that went at 3 Mbit/s on a link that was well again. Its viewer had moved to a spare during the dip. A seat began at the rate in the viewer's hello, and also took that for the link's usual rate, which caps
every quick way back up. The first rate and the usual rate are now apart. The worst gap of seeds 201 to 203 fell from 562 to 313 ms, against 375 in 0.3.0.

The jumps had a trial, a doubling wait and a way to be taken back, all because a shared radio is quick for one burst. Now a burst's proof lifts the rate to at most four times the stream's need, and `rate_jumps.h` is gone.

| the most that a proof earns | `dips`, 10 seeds: freezes | `deep-queues`, 21 seeds: gaps over 100 ms | `crowded-radio`: freezes a run |
|---|---|---|---|
| the jumps | 341 | 628 | 192 |
| three times the need | 348 | 603 | 201 |
| **four times** | 332 | 489 | 214 |

The controller's bottleneck tests set no need, so no proof acts in them any more. A new test covers the rule. This change went wrong in three ways, and a review found the last two.

- A spare took a standing queue for the path, and pushed into it. Only the feeder is now told the need.
- Behind a shared policer every packet is a proof, and the bytes rose from 1.90 to 2.27. A cut there now lasts 200 ms, which gives 1.99 (2538142). Allowing no proof there gave 1.90, but froze a viewer in a test, and so did 800 ms.
- A seat on TCP lost the cap of its hello's rate, and its bytes rose to 2.25. With the cap back they are 2.00.

### Lines and rules

`bench/simulated/path_size.py` takes every `.h` and `.cpp` file of `viewer/playout`, `relay/delivery`, `repair` and `encoder/production`, except the sound's, and the same files at b9402d4 with those of the versions.
Rules are named constants, other durations, stored instants and stored flags.

| | lines | rules |
|---|---|---|
| 0.3.0 | 3,693 | 201 |
| with the budget | 3,789 | 208 |
| after switching the older rules off | 3,768 | 205 |
| after the last pass, at 3d732e3 | 3,655 | 195 |
| with later cures for slow links, at 26ec04c | 3,686 | 198 |

So the path is smaller than in 0.3.0, but only just. Besides the jumps, the last pass deleted probes before a link's first answer, their own clock, the estimate of what an anchor carries, the leaf at the end of a step, a cached key's longer allowance
and a burst size for overflowing links. It merged two ways to log a packet, two ways to take a piece, and two records of a waiting decoder. These rules stayed:

| switched off | what happened |
|---|---|
| feedback after a pause in the pieces | `shared-uplink` had 263 freezes against 151, though `deep-queues` had fewer long gaps. |
| the limit on early spine steps | With six flips a second, far viewers broke check 8 39 times. |
| the second threshold of loss | Weak links had twice the gaps. |
| the lull, or either detector of overflow | Shares of a starved radio were less fair. |
| the wait for a missing frame | The lowest frame rate on `heavy-content` fell from 29.3 to 28.9. |

## What is left

- **The delay and the age at p99** are the far viewers'. Giving them 10 ms less took 7 ms off both, but made 14% to 30% more freezes after a change of address at 140 ms, so we took it back.
- **The bytes between servers** are nearly two copies of the stream for each relay, and join keys are 29% of the stream. One key is 58 MB. `sim` makes 13 and sends 2.49 to 2.50 GB, while the trials made 14.
  Holding keys back on the spare parent's link should meet the target, and would slow joins when a parent fails. We did not try it.
- **The first picture** waits a round trip for the second. The gate allows no way to bring the second sooner.
- **`playout_ms` 64** has about 0.3.0's median delay in `sim`, 68 against 65 ms, and worst gaps of 173 to 220 ms against 161 and 192. Following the 95th percentile of lateness, and not the 90th, took the gaps over 100 ms
  from 145 to 57 in one variant, and the median to 77. With one frame in hand the two targets pull against each other, as they did in 0.3.0. The last pass did not change this.
- **`faults`** has a longer gap under check 5 than in 0.3.0, 392 against 307 ms, and fewer freezes. The last frame in hand is shown after a short kill of the encoder has ended, so the rest of that freeze counts in full.
- **`full-house`** has 79 freezes against 64. They are the 80 viewers of the relay that is killed, who wait for it to return. 0.3.0 had admitted only 3,183 viewers to the 3,200 seats, so 16 of them found room elsewhere. Today's fleet is full.
- **Geostationary viewers** have one freeze each, against none. They now start with three pictures under 100 ms apart, so the first wait of a round trip is over three times the mean gap. 0.3.0 began with that wait.
  Their worst gap, 1,238 ms, is one spine frame that needed a resend, and so took two round trips.
- **`crowded-radio`** has 195 freezes against 144, and a worst gap of 851 ms against 699. A freeze is three times the recent mean gap, so the threshold falls as the frame rate rises, and there it lies just above the spine's period.
  The long bursts that prove a link's speed add to it. Sending them only into a short queue gave 160 freezes and gaps of 600 ms, but `dips` had a third more freezes, and its links are the ones that are promised.
- **A far viewer after an outage.** If the only frame that the gate admits is a slide flip, probes need 110 ms to carry it, and the net gap is 200 ms. Probing at the link's full rate would halve that, but an outage cannot be told from a link that is full.
- **After an outage of the uplink,** the relay must first hear the viewer, which has slowed its feedback to spare the browser's congestion window. The gap is then 200 to 350 ms at 140 ms, as in 0.3.0.
- Keeping one frame back until the link returns would lower the net gap and change nothing that a student sees, so we did not.
- **Two relays can send the same large frame** through one thin link, when a slow encode makes a viewer ask its spare. That is the worst gap of `heavy-content`. On an earlier version, letting the spare begin with parity took that scenario's freezes
  from 4.5 to 0.5. We left it out because it is one more mechanism, and its cost in a browser's CPU is not known.
- **A spare on WebSocket** can take one resend by TCP for a jammed link, and stop sending. `far_viewer_is_left_on_tcp.json` breaks check 5 on about one seed in six, before and after the last pass, and the case that we traced was this.
  Sparing TCP that guard took 9 failures to 7, so we left it.
- **A short fault is judged more strictly.** A kill of 100 ms now ends before the frames in hand do, so no block touches the gap and 500 ms is owed. A lone encoder's replay can take longer than that.
