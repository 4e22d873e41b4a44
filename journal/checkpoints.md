# Checkpoints

**Problem.** A lone encoder that restarted replayed the spine since the newest key, and a class in which nobody joins has no new key ([K33](bugs/k33-lone-restart.md)).
So the gap grew with the time since the last join, until the encoder gave up and sent everyone a shared key.

**Decision.** While a leader has members and no standby with the picture, it codes a join key unasked, and publishes it as a new kind of frame that no viewer is sent.

## What it gains

The worst raw gap in ms, in `sim`: the lecture's stream, twelve relays and twelve viewers of its six link classes, who join by 6 s. Each cell is one seed. A star marks a broken check.

| killed at | 7.1 s | 10.4 s | 14.1 s | 18.3 s | 25.7 s | 33.3 s | 41.9 s | 52.2 s |
|---|---|---|---|---|---|---|---|---|
| for 50 ms, before | 129 | 259 | 356 | 499 | 724* | 1,043* | 1,258* | 2,036* |
| for 50 ms, with checkpoints | 129 | 126 | 257 | 138 | 95 | 187 | 184 | 142 |
| for 1 s, before | 1,075 | 1,187 | 1,259 | 1,428 | 1,576* | 1,918 | 2,176* | 3,010 |
| for 1 s, with checkpoints | 1,075 | 1,019 | 1,074 | 1,044 | 989 | 1,118 | 1,127 | 1,083 |

`crash-ward`, `shaky-podium` and `slow-replay` hold all twelve checks on their seeds.

The fault search hardly sees it: 27 of 400 seeds with one encoder fail both before and after (from 93,000,000, with no tree). Its runs are short and full of joins, so their keys are young.
We had also guessed that only a restart within the playout delay mattered. But the packaged unit's restart of 1 s gains as much.

## What it costs

On `lecture-fifth`, seeds 711 and 712, the viewers' gaps, delay, joins and anchors are the same to the last digit. The servers send each other 7.7% more, which is 3 Mbit/s whatever the size of the fleet.

## Choices

These were reasoned, and not built.

| question | choice | why not the other |
|---|---|---|
| Who keeps one? | The two nearest relays. An encoder that has begun to fetch from another changes over. | To all 40 relays of the lecture it would be 60 Mbit/s more, and CPU on each. |
| How often? | When the newest key or checkpoint is 2.8 s old, and at most an eighth of the time. | A real join key takes 0.2 to 1.4 s to code, so a fixed 2.4 s could take half a core. |
| A joiner asks meanwhile. | The checkpoint in hand becomes the join key. | Only one is coded at a time, so the joiner would wait up to 300 ms more. |
| An anchor would bypass it. | One that a viewer needs does, and the checkpoint is dropped. A free one waits. | Holding back all anchors, as for a join key, would slow a far member's recovery all through the lecture. |

A standby that reaches no keeper still asks for a join key, and two encoders that die together still need a shared key.
