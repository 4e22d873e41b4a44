# The rate controller

**Problem.** QUIC's own controller collapses at 8% loss, so a relay's sessions have none, and ours is the only protection. It must ignore random loss,
thin the stream on a small link without filling the queue, and share with 31 other viewers or a TCP download.

**Method.** `tests/repair/bottleneck.h`: flows that want 2.3 Mbit/s behind one tail-drop queue, with a Reno model. Rates are Mbit/s. The
first column ran before that harness had the sender's window, which would have shortened its queues.

| case | 1. cut on a long queue (9d43445) | 2. cut on a *growing* queue (b4c15b9) | 3. and leaps and lulls (now) |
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

**Misses.** Against a policer it wastes about 16% of what it sends, since loss under 12% must be taken for random. On a radio a third
of the size needed, shares differ by 2.7 times and 15% overflows; that case moves with every small change, and its test passes narrowly.
On a radio that is only just large enough (`shared-radios.json`, `tight`), a slide flip to 32 viewers takes 180 ms of air, and most of
them see a gap of 250 to 370 ms. No controller can fix that; multicast or a smaller flip could.

A viewer that claims loss and stops its clock gives the controller nothing to back off from. `tests/relay/liar_test.cpp` first held it to a new
seat's 20 Mbit/s. Since 9c8ae8f it asserts only the seat's ceiling of 64, and that honest viewers on the same full link lose no picture.

A clock that drifts by 1,000 ppm reads as a growing one-way delay. The queue is therefore the lesser of the one-way and round-trip estimates.
