# More figures of 0.7.0

The manual gives the figures that an operator or a buyer decides by. These are the other runs of the same release. [Performance](../docs/performance.md#how-to-read-the-figures) defines the figures and the method,
and [the baseline](baseline.md#what-the-manuals-tables-measured) names the commits.

## The lecture beside 0.5.0

Release 0.5.0 ran seeds 4811 to 4813 in turn with [the manual's three trials](../docs/performance.md#the-lecture).

| figure | 0.5.0 |
|---|---|
| checks that hold | 12, 12, 12 |
| worst gap, ms | 123, 104, 138 |
| freezes | 0, 0, 0 |
| uneven | 0.56%, 0.57%, 0.61% |
| delay p99, ms | 415, 431, 419 |
| age p99, ms | 435, 451, 439 |
| first picture p99, ms | 982, 973, 998 |
| lowest frame rate of any viewer | 29.7, 29.7, 29.7 |
| bytes | 1.68, 1.69, 1.69 |
| GB between servers | 2.57, 2.54, 2.55 |
| relay CPU for a viewer-second, ms | 1.89, 1.81, 1.84 |

Each row of this table is one `trial` of `rough-day` with seed 4811, on the same idle VM.

| release | worst raw gap, ms | freezes | delay p99, ms | lowest fps | relay CPU for a viewer-second, ms | checks that failed |
|---|---|---|---|---|---|---|
| 0.7.0 | 112 | 0 | 406 | 29.7 | 1.07 | none |
| 0.5.0 | 128 | 0 | 404 | 29.8 | 1.84 | 4, once |

## The lecture by link

This is the lecture in `sim`, with seeds 201 and 202, by the viewers' links. The `far` viewers are 100 to 140 ms from their relays, and lose 8% of their packets each way.

| viewers | worst gap, ms | freezes | uneven | delay p50, ms | age p99, ms | lowest fps | bytes | first picture p99, ms |
|---|---|---|---|---|---|---|---|---|
| wired | 53 | 0 | 0.0% | 242 | 276 | 30.0 | 1.60 | 514 |
| campus | 106 | 0 | 0.0% | 240 | 274 | 30.0 | 1.63 | 568 |
| campus_weak | 133 | 0 | 0.3% | 238 | 290 | 30.0 | 1.86 | 981 |
| home | 95 | 0 | 0.0% | 240 | 275 | 30.0 | 1.68 | 746 |
| home_weak | 95 | 0 | 0.7% | 239 | 328 | 30.0 | 1.97 | 1,092 |
| far | 148 | 0 | 1.8% | 361 | 1,231 | 29.7 | 2.21 | 1,596 |
| all | 148 | 0 | 0.1% | 240 | 425 | 29.7 | 1.70 | 1,040 |

## Other delays

These rows complete [the manual's table](../docs/performance.md#what-the-delay-buys).

| scenario | `playout_ms` | delay p50, ms | worst gap, ms | worst raw gap, ms | freezes | uneven | holes a minute | the same on the worst link | skew p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `lecture-fifth` | 120 | 121 | 173 | 173 | 0 | 1.7% | 0.121 | 0.90 | 50 |
| `lecture-fifth` | 200 | 200 | 114 | 95 | 0 | 0.3% | 0.020 | 0.05 | 50 |
| `lecture-fifth` | 300 | 300 | 106 | 106 | 0 | 0.0% | 0.047 | 0.11 | 50 |
| `lecture-fifth` | 400 | 400 | 122 | 95 | 0 | 0.0% | 0.046 | 0.12 | 50 |
| `rough-day` | 120 | 121 | 211 | 211 | 4 | 2.1% | 1.161 | 2.11 | 50 |
| `rough-day` | 200 | 200 | 105 | 109 | 0 | 0.4% | 0.203 | 0.45 | 50 |
| `rough-day` | 300 | 300 | 113 | 113 | 0 | 0.0% | 0.001 | 0.00 | 50 |
| `rough-day` | 400 | 400 | 95 | 95 | 0 | 0.0% | 0.001 | 0.00 | 50 |

## Faults with no spare

Some faults have no spare. `faults.json` kills the only encoder and cuts off a whole site, besides failing relays. In `full-house.json`, 4,000 viewers want 3,200 seats and a full relay dies, so its viewers must
wait for it to return. `long-lecture.json` runs for 75 minutes, with viewers coming and going. Check 5 covers the gaps that no long fault touches. These runs are from `sim`, with seed 201.
In `faults`, one return came too late, which fails check 6.

| scenario | worst gap under check 5, ms | gap at a relay's death p50, ms | gap at a relay's death p99, ms | worst raw gap, ms | freezes |
|---|---|---|---|---|---|
| `faults` | 353 | 37 | 95 | 859 | 3,063 |
| `full-house` | 204 | 16,712 | 19,347 | 19,347 | 80 |
| `long-lecture` | 120 | - | - | 96 | 44 |

## One far viewer

In `cases/one-far-viewer.json`, 20 campus viewers watch fast scrolling with one who is 180 ms away. That viewer's link does not change what the others get.

| viewers | worst gap, ms | mean fps | delay p50, ms | bytes |
|---|---|---|---|---|
| the others, without the far viewer | 80 | 30.1 | 240 | 2.90 |
| the others, with it | 82 | 30.1 | 240 | 2.91 |
| *the far viewer* | 140 | 29.5 | 639 | 3.02 |

## WebSocket

A viewer whose UDP is blocked falls back to WebSocket. TCP holds up everything behind a lost packet, so the player waits longer. `websocket.json` has 12 such viewers for each round trip and loss,
over a model of TCP with BBR. The scenario judges these links for correct pictures only.

| viewers | worst gap, ms | freezes | delay p50, ms | lowest fps | first picture p99, ms |
|---|---|---|---|---|---|
| 20 ms, 0.5% | 62 | 0 | 372 | 30.0 | 886 |
| 20 ms, 1% | 76 | 0 | 372 | 30.0 | 1,086 |
| 20 ms, 2% | 95 | 0 | 371 | 30.0 | 1,093 |
| 20 ms, 4% | 104 | 0 | 369 | 30.0 | 1,776 |
| 20 ms, 8% | 95 | 0 | 368 | 30.0 | 1,230 |
| 100 ms, 0.5% | 103 | 0 | 621 | 29.9 | 2,038 |
| 100 ms, 1% | 194 | 0 | 625 | 29.8 | 2,680 |
| 100 ms, 2% | 226 | 1 | 623 | 29.0 | 2,509 |
| 100 ms, 4% | 420 | 7 | 628 | 24.5 | 2,865 |
| 100 ms, 8% | 1,185 | 98 | 675 | 13.1 | 3,855 |

## Known misses

These targets of speed were missed, besides [those in the manual](../docs/performance.md#known-misses).

### The lecture

- The lecture's worst gap misses its target in one trial of three. One viewer in 3,000 had a gap over 150 ms.
  [The journal](playout-budget.md#where-the-worst-gaps-come-from) traces earlier gaps of that length to weak and far links.
- `quarrybend` and `rough-tree` have not been run in `trial` with this release. Both missed their targets there when they [last were](baseline.md#trials-that-the-manual-no-longer-gives).
- The lecture's relays take 0.57 to 0.61 of the CPU of 0.5.0, where the target is 0.55. On `one-relay.json` it is 0.69, against 0.50.
- A lone relay of one thread refuses 183 of the 1,000 viewers of `one-relay.json` at first, and seats them when they ask again. Of a larger crowd it seats [0.9 to 1.4 times as many as 0.5.0](relay-rounds.md#what-holds-the-seats-back), where the target is 1.8.
- In `sim` the lecture misses its target of 100 ms for the worst gap, and the rough days miss theirs of 125 ms. A few viewers set those figures too.
- The delay and the age at p99 are 3% over their targets in one run of three. The bytes between servers are 5% to 6% over theirs.
- The first picture misses its target at p99 by a few percent in `sim`. The player waits for a second frame before it starts, and a far viewer can wait 1.5 s or more.
- With `playout_ms = 64`, only wired and campus viewers get a delay near that, since the others need longer to repair their losses.
- The bytes stay far above those of a plain chain, because a frame may be sent only once its reference is confirmed. That is also why Holdfast sends [more than Janus](webrtc.md#why-it-takes-more-bytes).

### Links and content

- An outage that is longer than the delay still stops the picture. On a far link it goes on for up to 200 ms after the outage has ended, or 350 ms if it was the viewer's uplink that failed.
- A link that dips below the stream's rate, or queues for seconds, can still freeze, as `dips` and `bufferbloat` show. A viewer whose uplink is over 2.2 s late is sent nothing until it clears.
- Two rows are much worse than in 0.5.0. Links of 1 to 2 Mbit/s had 62 freezes, and `long-lecture` had 2.
- Viewers on a radio that is far too small for them freeze often (`cases/crowded-radio.json`).
- Past a round trip of 140 ms the delay grows steeply, as `satellite` shows. Past 270 ms a viewer [watches a few seconds late](../docs/player.md#far-and-thin-links).
- Real AV1 can be harder than the synthetic stream. Heavy scrolling and full-screen film [miss 30 frames a second](../docs/picture.md#the-encoders-host) on a small encoder, and a join after a scroll takes a larger key frame.
