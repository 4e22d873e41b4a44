# A tree for each viewer

**Problem.** In 0.2.0 one tree served everyone, and the farthest viewer shaped it. On `cases/one-far-viewer.json` one viewer at 180 ms took
the others from 30 to 24 frames a second and added 66 ms. On the lecture the tree cost 1.44 times a chain, though half of the viewers could have
had a chain, and it was still too deep for the far ones.

**What is common to both designs.** The spine is shared, and its period depends on the content alone. Between two spine frames the encoder codes each
capture up to three times: in the tree, in a chain, and flat, from the spine. Where two agree there is one frame. They keep three pictures between
them, so the spine keeps its five slots.

**Options.** `sim` on `lecture-fifth.json`, with the playout of 0.2.0. Each cell is seeds 11 and 12. Both designs then had a fourth version, the wide one below.

| how a relay chooses | delay p50, ms | delay p99 | age p99 | bytes |
|---|---|---|---|---|
| one tree (0.2.0's) | 64, 65 | 324, 323 | 352, 356 | 1.688, 1.684 |
| A: a shape for each spine step, from the link's round trip, loss and rate (92439a7, the loser) | 70, 72 | 239, 243 | 270, 275 | 1.640, 1.636 |
| **B: for each capture, the smallest version that the gate admits** (dc13772) | 66, 68 | 235, 232 | 261, 259 | 1.650, 1.649 |

A saves 0.7% more bytes, because it waits for the chain. But it commits a viewer for 400 ms on an estimate, and a burst of loss then delays every frame
of the step: on seed 1 a threshold of 36 ms in place of 28 took the median from 73 to 83 ms. B has no threshold for the chain. A viewer whose confirmation is late
is given the tree's frame, and is back on the chain at the next step. It needs no mask in the header, and it works when two relays have fed a viewer
different versions, which would strand it under A until the next step. So B stays.

**The third version**, on seed 11, with the playout point at the 90th percentile:

| for far viewers | delay p99 | age p99 | bytes | far viewers' bytes |
|---|---|---|---|---|
| the tree | 312 | 345 | 1.613 | about 2.2 |
| wide: the tree without its last level | 259 | 287 | 1.619 | about 2.35 |
| **flat** | 217 | 243 | 1.647 | about 3.4 |

Wide and flat have the same longest wait, one round trip after the spine frame. But under wide three frames in twelve wait that long, and under flat
one, so the playout's percentile falls below it. Flat is dear for those who get it, so it is kept for round trips over 110 ms, where the tree's delay passes
250 ms. Four versions were not kept, since each one more slows all the others down.

**The period.** Twelve captures, and eight while a spine frame is over 100 kB and would make the encoder miss a capture. Eight throughout saved 1.7% of
the bytes and 20 ms at p99, but far joiners waited 150 ms longer and the worst gap went from 219 to 343 ms. A threshold of 50 kB, which would suit real scrolling,
broke check 8 for a far joiner during a film. The price of a fixed period is that a viewer past about 350 ms can no longer stay live; 0.2.0 served up to 400 ms,
at everyone's cost.

## What failed

- **Versions filled the encoder's link.** They make 3.9 times a chain on the lecture. Forty relays on 300 Mbit/s had passed every check, and now had
  gaps of 22 s. So all versions count toward the stream's cap, and the extra ones stop while most children meet a queue of 2 or 3 ms. That run passes again.
- **The flat version halved everyone's frame rate** on heavy content with a high cap: at 220 kB it took 118 ms to make, and the next capture waits for
  all versions. The flat branch now ends for the step once a frame is over 32 kB.
- One version wrote the slot that another read in the same capture. The order in which they finish then mattered, so the planner avoids it.

## Where the bytes go, and why 1.5 was missed

As multiples of a loss-free chain, on `lecture-small.json`, with design B and the wide version:

| link | frames | parity and resends | the join key | headers and notices | all |
|---|---|---|---|---|---|
| wired, on the chain | 1.243 | 0.013 | 0.051 | 0.062 | 1.369 |
| campus | 1.291 | 0.056 | 0.055 | 0.066 | 1.468 |
| home, on the tree | 1.421 | 0.097 | 0.061 | 0.074 | 1.653 |
| far | 1.496 | 0.712 | 0.046 | 0.108 | 2.362 |
| all | 1.352 | 0.125 | 0.058 | 0.072 | 1.608 |

We had guessed that parity and probes held the waste. They do not. On `lecture-fifth.json` seed 11, from 1.652:

| change | bytes | what else it did |
|---|---|---|
| no probes | 1.642 | weak campus links 14 ms later |
| no double repairs for the spine | 1.645 | |
| three to four times the failure chance for inner frames | 1.632 | weak home links 38 ms later |
| five times the failure chance for the spine | 1.643 | |
| no parity at all | 1.590 | delay p99 of 454 ms, 26.9 frames a second |

None was kept. The floor is the spine itself: a shared spine frame spans its whole step, so the mean reference distance of even a chain is almost 2, whatever
the period. With everyone on the chain and no loss the lecture would cost 1.37. Only a wholly separate chain for near viewers would reach 1.5. We did not build it, because its viewers
would hold no common frame, and every outage or move would need a key.
