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
4. A replay keeps only the frames that it needs to last a round trip.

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

## What is left

- **A far viewer after an outage.** Its first packet takes 70 ms to arrive, and what follows the first frames takes another round trip at the gate. If the only frame that the gate admits is a slide flip, probes need 110 ms to carry it, and the net gap is 200 ms. Probing at the link's full rate would halve that, but an outage cannot be told from a link that is full.
- **After an outage of the uplink,** the relay must first hear the viewer, which has slowed its feedback to spare the browser's congestion window. The gap is then 200 to 350 ms at 140 ms, as in 0.3.0.
- Keeping one frame back until the link returns would lower the net gap and change nothing that a student sees, so we did not.
- **The first picture** waits a round trip for the second. The gate allows no way to bring the second sooner.
- **A short fault is judged more strictly.** A kill of 100 ms now ends before the frames in hand do, so no block touches the gap and 500 ms is owed. A lone encoder's replay can take longer than that.
