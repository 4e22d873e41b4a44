# The reference structure

This is the design of version 0.2.0, in which the farthest viewers shaped one tree for everyone. [A tree for each viewer](versions.md) replaced it.

**Problem.** Under the gate, each level of a reference tree costs a far viewer a round trip, and each frame that reaches further back
costs everyone bytes. Models had said period 8 or 12. We measured the real cores.

**Method.** `holdfast sim` on `lecture-fifth.json` seed 1 (600 viewers), and on `heavy-content.json` seed 11, which we had not tuned to.
One run a row, so differences of 30 ms in the worst gap are noise. All rows are commit 9b211c6, which has every variant behind
`HOLDFAST_*` environment switches; 1a25685 and the commit after 05ce483 removed them. Shapes are strides: 12-4-2 is a spine frame every
12 captures, a group head every 4, and a middle frame every 2.

| structure (switches) | worst gap | over 250 ms | delay p50 / p99 | lowest fps | bytes | heavy: gap, bytes |
|---|---|---|---|---|---|---|
| every frame from the common frame (`COMMON=1 PERIOD=4 ANCHOR=2 ANCHORMAX=1e9`) | 31,620 | 47% | 146 / 304 | 1.4 | 5.93 | 29,553, 3.31 |
| 4-2 (`PERIOD=4`) | 586 | 2.8% | 64 / 495 | 18.2 | 1.53 | 570, 1.51 |
| 8-4-2 (`PERIOD=8`) | 204 | 0 | 66 / 296 | 29.1 | 1.66 | 236, 1.74 |
| **follows the fleet; 12-4-2 here** | 204 | 0 | 65 / 303 | 29.1 | 1.68 | 244, 1.80 |
| 16-4-2 (`PERIOD=16`) | 238 | 0 | 65 / 310 | 28.9 | 1.70 | 267, 1.83 |
| 12-3 (`GROUP=3 LEVELS=2`) | 210 | 0 | 63 / 328 | 29.3 | 1.69 | 245, 1.81 |
| 12-6-3 (`GROUP=6`) | 210 | 0 | 64 / 262 | 29.3 | 1.76 | 275, 1.88 |
| 12-4 (`LEVELS=2`) | 184 | 0 | 63 / 260 | 29.2 | 1.81 | 243, 1.93 |
| 12, all from the spine (`GROUP=12 LEVELS=1 PERIOD=12`) | 179 | 0 | 66 / 222 | 29.6 | 2.73 | 283, 2.80 |
| 12-4-2, flips not promoted (`PROMOTE=0`) | 204 | 0 | 72 / 302 | 29.2 | 1.75 | 304, 2.13 |
| *outside:* ungated chain with parity and resends (`UNGATED=1 …`) | 235 | 0 | 50 / 173 | 29.8 | 1.22 | 344, 1.29 |
| *outside:* chain, no resends, a key on loss (`KEYLOSS=1 …`) | 2,468 | 100% | 39 / 453 | 0.8 | 1.70 | 2,590, 1.76 |

**What the first promise costs.** Against the ungated chain: 38% more bytes, 15 ms at the median and 130 ms at p99. It costs no
smoothness, and on heavy content the tree freezes less, since it can leave frames out. The key-on-loss row is what a relay without
resends would do under the 2 s limit; it is not what a tuned WebRTC stack does.

**Choice.** The period is three of the fleet's longest round trips, from 8 to 16 captures. Period 8 looks as good as 12 in this table,
but far joiners pay for it: their first picture's p99 was 1,297 ms against 1,059, and 1,579 against 1,262 for everyone on heavy
content. When over a third of the viewers are more than 70 ms away, the last level is dropped (12-4), which took 49 ms off their median
delay for 7% more bytes. Past 163 ms the groups widen to 8. So one viewer that reports a long round trip can cost everyone up to 9% more bytes.

**What failed, and wrong guesses.**

- We expected long periods to be dear. Each level adds one capture to the mean reference distance whatever its stride, so 16 costs 1% more
  than 12. So we let the period grow to 24 for a geostationary viewer, who then got 8 frames a second. The fault search refuted it: with
  one such viewer in the fleet, any covered viewer that fell back to the spine saw gaps of 800 ms. It was the commonest failure, and
  an uncovered viewer harming covered ones. Viewers past 400 ms now have no say, get about 1.5 frames a second, and are told so.
- With groups of 4 and a round trip of 220 ms, the group heads fell behind within each step: 758 ms of delay. Groups of 8 gave 547, and 413 without the last level.
- "Every frame from the common frame" is worse than its models, because joiners hold a newer frame than the common one and can decode
  nothing until it catches up. We did not tune it further; its bytes rule it out.
- Predicting from the spine when the screen is still (`FREEINNER=0` turns it off) changes little on the lecture. It took 56 ms off the worst gap on heavy content in one run, and stayed.
