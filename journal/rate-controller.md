# The rate controller

This is the controller of version 0.2.0. [Shared links and the slide flip](shared-links-and-flips.md) gave its rate a floor, and [the playout budget](playout-budget.md#the-rate-after-a-dip) replaced its leaps.

**Problem.** QUIC's own controller collapses at 8% loss, so a relay's sessions have none, and ours is the only protection. It must ignore random loss,
thin the stream on a small link without filling the queue, and share with 31 other viewers or a TCP download.

**Method.** `tests/repair/bottleneck.h`: flows that want 2.3 Mbit/s behind one tail-drop queue, with a Reno model. Rates are Mbit/s. The
first column ran before that harness had the sender's window, which would have shortened its queues.

| case | 1. cut on a long queue (9d43445) | 2. cut on a *growing* queue (b4c15b9) | 3. and leaps and lulls (18df025) |
|---|---|---|---|
| 12 wanted, 8% loss, 120 ms | 11.1 | 11.1 | 11.1 |
| 1.5 link, 2 s queue: rate, queue | 1.47, 97 ms | 1.46, 27 ms | 1.37, 21 ms |
| policer at 1.5: share lost | 35% | 15% | 16% |
| 32 on 50: least to most | 0.11 to 2.17 | 0.98 to 1.99 | 1.25 to 1.78 |
| 32 on 25 | not run | 0.25 to 1.94 | 0.43 to 1.14 |
| beside TCP on 10 | 0.39 | 2.25 | 2.18 |
| beside TCP on 3: ours, TCP's | 0.29, 2.7 | 1.19, 1.8 | 1.07, 1.9 |

**1** starved whenever the queue was someone else's, and among equals it cut only those that were already slow.

**2** cuts once for each step of growth, goes lower for 300 ms to drain what is its own, and then adds equal steps. The fault search showed
its flaw: after a link dipped for 2 s, the rate took seconds to return, and a slide flip then froze a healthy viewer for 860 ms. On weak
campus links, jitter and bursts could hold it at 0.2 Mbit/s for 25 s.

**3** adds two ideas, each found after tuning constants had failed.

- *The leap.* A full piece cannot cross a link faster than its size over the link's rate. So a piece that arrives with 2 ms of extra delay
  proves 3 Mbit/s or more, with no probing. A radio or a policer fools this, so each leap that ends in a cut doubles the wait for the next.
  It cured seven of the search's eight failing seeds.
- *The lull.* Fairness among 32 was chaotic under some 70 settings that we tried. The cause was that a latecomer to a standing queue takes
  it for the path's delay, sees no queue, and crowds out those who do. All relays share the encoder's clock, so every congested flow now drops
  to a quarter for the same 200 ms in each 3 s. The queue empties, and everyone learns the truth. At once all 12 settings tried were fair.

## The return after a dip

**Problem.** The fault search and a second checker each met a few gaps of 550 to 800 ms when a slide flipped just as a link recovered, and we
took it for a rare coincidence. It was not. A scenario of nothing but dips or bloat (430 in a run, 88 viewers on the worst covered links,
a flip every second or two; `scenarios/dips.json` mixes the two) broke check 5 seventy times in nine runs, with gaps up to 1,709 ms. Random mixes
were too thin to tune on: 1 seed in 200 fails, and each for its own reason. One fault, repeated hundreds of times, gives a figure in three seconds.

Traces of the controller showed four causes. Overflow during the dip counted as the link's lasting loss, which forbade the leap for seconds. One
piece proves only 2 to 3 Mbit/s under 3 ms of jitter. Cuts went on while a bloated queue was draining. And the fleet's lull held back a viewer whose queue was gone.

**Options**, each on top of the one before. Dips of up to 4 s, dips under 1.3 s and bloat; three seeds each, and six from row 7.

| # | change | check 5 fails | worst gap, ms | what else it did |
|---|---|---|---|---|
| 0 | as it was | 70 | 1,709 | |
| 1 | leap on every feedback, not once an interval | 48 | 1,718 | |
| 2 | loss no longer forbids a leap | 14 | 888 | |
| 3 | leap to all of the proven speed | 14 | 996 | |
| 4 | prove it with bursts of 20 ms | 6 | 844 | |
| 5 | no cut while the queue falls, and leaps during a lull | 1 | 566 | a policed link fell to 18 frames a second; the starved radio overflowed by 26% |
| 6 | long bursts only after a cut for a queue; a leap that fills a queue is taken back | 3 | 597 | both of those cured |
| 7 | *in place of the doubling wait:* leap only past the best speed seen while congested | 8 | 962 | dropped |
| 8 | the doubling wait, but a link 1.5 times quicker than at the last failure need not wait | 1 | 608 | |
| 9 | a first leap is not taken back for loss alone, nor if the link carried 4 times the old rate; a lull ends with its queue | 0 in 36 runs | 410 | kept |

Row 7 looked cleaner, with no timer. It failed because a dip that comes within seconds of good health inherits the healthy link's best speed, and can never beat it.

**Fairness was a lottery.** The tests' single cases passed, but over 20 neighbouring cases (28 to 36 viewers, round trips of 11 to 30 ms) the old controller's means
were outside two of the tests' bounds. Every change reshuffled which test failed, so we stopped looking at single cases and fixed the means.

| mean over neighbouring cases | bound in the test | before | after |
|---|---|---|---|
| starved radio: least share, of a fair one | over 0.4 | 0.52 | 0.73 |
| starved radio: greatest share | under 1.5 | 1.56 | 1.43 |
| beside TCP on 3 Mbit/s | over 0.9 | 0.73 | 1.19 |

Below 1 Mbit/s the step up had been proportional to the rate, which never converges. And each cut had drained the whole queue, though beside TCP nearly all of it
is TCP's; now it drains only the growth. The greatest share on the starved radio is still near its bound, and up to 1.64 in neighbouring cases.

**Wrong guesses.**

- Leaping past the first rate of 20 Mbit/s made joins 50 to 70 ms quicker, and we nearly kept it. The proof was false: early in a connection the least delay is
  not known yet, so any burst seems to cross in no time. Keys then went at 64 Mbit/s into links of 18 and drowned the spine, and liars on a full relay cost
  honest viewers frames, which a test caught.
- Leaping to twice the proven speed, to save a far viewer a round trip, left the worst gap as it was and made the radio less fair.
- One large frame used to raise the rate, since a burst "offers" any amount. Links of 26 Mbit/s were paced at 48. Past the first rate, only what arrived counts.

## Misses

On 1e7ecc0, after other changes had reshuffled the runs, the same 36 had three gaps of 512 to 547 ms, in about 15,000 events. One is a far viewer, for whom each leap takes a round trip.
In another, jitter of 35 ms read as a queue and took a good leap back. The unit tests' bounds were not changed, but constants were chosen with those tests in view.

Against a policer it wastes about 16% of what it sends, since loss under 12% must be taken for random. On a radio a third
of the size needed, about 11% overflows.
On a radio that is only just large enough (`shared-radios.json`, `tight`), a slide flip to 32 viewers takes 180 ms of air, and most of
them see a gap of 250 to 370 ms. No controller can fix that; multicast or a smaller flip could.

A viewer that claims loss and stops its clock gives the controller nothing to back off from. `tests/relay/liar_test.cpp` first held it to a new
seat's 20 Mbit/s. Since 9c8ae8f it asserts only the seat's ceiling of 64, and that honest viewers on the same full link lose no picture.

A clock that drifts by 1,000 ppm reads as a growing one-way delay. The queue is therefore the lesser of the one-way and round-trip estimates.
