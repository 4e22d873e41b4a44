# Anchors against spine replay

The first choice below is that of version 0.2.0. [Measured again](#measured-again) and [Choosing how a viewer recovers](recovery-choice.md) replaced its rule for asking.

**Problem.** A viewer that is behind can replay the spine, one step a round trip, at its own cost. Or the encoder can make an anchor
from the common frame, which gets it there in one round trip, at everyone's cost.

**Options**, at commit 9b211c6, by the method in `reference-structure.md`:

| anchors | made | bytes | worst gap | far delay p99 | heavy: made, bytes, gap, over 250 ms |
|---|---|---|---|---|---|
| never (`ANCHOR=0 FREEANCHOR=0`) | 0 | 1.675 | 204 | 425 | 0, 1.80, 244, 0 |
| when free (`ANCHOR=0`) | 4 | 1.675 | 204 | 425 | 0, 1.80, 244, 0 |
| **when free, or on request** | 4 | 1.675 | 204 | 425 | 0, 1.80, 244, 0 |
| whenever one is allowed (`ANCHOR=2 ANCHORMAX=1e9`) | 62 | 1.753 | 202 | 395 | 23, 1.92, 405, 3.9% |

**Finding.** On the lecture's links replay does all the work, and anchors buy nothing that we could measure. Replay gains 0.6 s each
second even at 140 ms, and the viewer sees a picture after the first step, so the freeze ends at the same moment either way. An anchor
only shortens the time spent behind live. We had expected anchors to be the main remedy for far viewers.

**Choice.** Free anchors, and requested ones within 3% of the bytes. A relay asks only for a member that is two steps behind *because of
its round trip*. That happens on `satellite.json` and `lossy-encoder.json`, about once a run.

**What failed.**

- At first any member whose replay was slow could ask. Viewers on a starved radio did, and got anchors of 50 to 175 kB, which they could not
  carry, and which everyone else fetched too. An anchor saves round trips, not bytes. It is now refused if the spine frames that it
  bypasses, and its own step, add up to over 80 kB. Without the own step, one that fell on a slide flip reached 212 kB.
- "Free" was first judged from the codec's guess of the change. Real AV1 sharpens a still picture in frames of 10 to 50 kB whose guess is
  zero. The bypassed frames' real sizes are a true upper bound, so we use those.

**Two more rules.** No anchor while an earlier one is not yet common, or each bypasses the last and nothing
becomes common. And no anchor from behind the newest join key, whose joiners hold nothing older.

## Measured again

Anchors had bought nothing partly because none was made. The bound on an anchor's size added up the changes of a whole step, 70 kB on the lecture's moving content, where a spine frame
pays 22 kB. It now scales that sum by what the last spine frame paid.

One viewer on a home link, with an outage of 0.4 to 0.9 s every 7 s, on moving content; the mean of three seeds. The figure is the mean age of its picture, in ms. Without anchors its wired neighbours are sent 1.311 times a chain.

| round trip | replay alone | an anchor whenever 0.3 s behind | **by the estimate** | anchors by the estimate | neighbours' bytes |
|---|---|---|---|---|---|
| 140 | 297 | 291 | 297 | 0 | 1.311 |
| 200 | 403 | 360 | 395 | 5 | 1.319 |
| 260 | 554 | 468 | 473 | 16 | 1.329 |
| 320 | 803 | 602 | 602 | 24 | 1.336 |

So anchors beat replay from about 200 ms, by up to a quarter, for up to 2% of everyone's bytes. A relay now asks when a member's replay would take over 1 s and an anchor is much quicker. It does not ask
when the round trip is mostly queue: without that rule `bufferbloat.json` made 15 anchors in place of 5, and sent them into the queue.
