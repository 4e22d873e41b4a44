# A relay whose link is slower than it was told

**Problem.** A relay planned its seats by `egress_mbps` and never checked it. Behind a slower link each viewer's controller backed off alone. With a short queue the viewers stayed at a few frames a second.
With a long one they fled to their spares, came back to the relay that counts them once it looked well, and filled it again. Newcomers were admitted throughout.

## Options

Only the last was built.

| evidence | verdict |
|---|---|
| most seats get too few frames, whatever the cause | A building's full uplink looks the same. Its relays would all refuse newcomers, and pass its viewers round. |
| the viewer compares its feeder with its spares | It does that already. It cannot stop the relay from admitting, nor itself from going back. |
| the encoder's gauge of [heartbeats](whose-link.md) | It has four samples a second at best, and sends a relay no verdict. |
| the spread of one frame's packets, on a link that is not full | Two viewers at 20 Mbit/s each prove little, and a shaper lets a short burst pass. |
| **a queue that both the viewers and the messages to the parent meet** | Only the relay's own link is on both paths. It costs one number in each beacon. |

What arrives through such a queue is the link's rate: the gauge read 24 to 25 Mbit/s of 25. That figure takes the setting's place in `capacity_of()`, so the rules that move an excess and refuse newcomers are the ones that were there.
[The manual](../docs/servers.md#a-link-that-is-slower-than-its-setting) has the limits.

**One measure for the CPU too** was the wish, and we did not build it. A late thread does delay both paths. But what it delivers says little about its seats, which cost mostly upkeep and not bytes:
700 viewers of a stream of 2 Mbit/s would read as 1,400 Mbit/s, which is 120 seats at the cap. And the CPU's gauge must also predict, so that a still screen admits no more than a video can serve. So the link's gauge stands aside while the thread is busy.

## Measured

`bench/overload/slow_link.py`, on real processes with 72 viewers, on a machine with 32 vCPUs and a load of 22 to 25. Old and new ran side by side, on seeds 11 to 13. The frame rates are the worst viewer's, from 2 s after the limit began.

| 25 Mbit/s, with a queue of | | fps over 38 s | fps in the worst second | worst gap, ms | admitted meanwhile |
|---|---|---|---|---|---|
| 30 ms | before | 4.4 to 5.0 | 2 | 668 to 735 | 8 to 9 |
| | after | 30 | 30 | 316 to 333 | 0 |
| 100 ms | before | 21.4 to 22.3 | 3 to 4 | 499 to 672 | 58 to 79 |
| | after | 30 | 30 | 281 to 372 | 0 |

Two later runs had 30 frames a second too, and gaps of 299 and 401 ms. One run each at 8 and at 50 Mbit/s also had 30. Home links had 29 in their worst second, and a gap of 503 ms.
With a window of five samples, the gauge never gave a figure in `lecture-fifth`, `rough-day`, twelve other scenarios of full links and crowds, or 1,500 random mixes of faults.
It now has four, since viewers behind a long queue leave within half a second. That search for false alarms was not repeated.

## What went wrong first

- Viewers were asked to move at the sweep, twice a second. Asking with each new plan took the worst gap in `sim` from 594 to 405 ms.
- With two seats left the relay still admitted two. It now admits nobody for a minute.
- A figure that doubled every 10 s in one step brought eight viewers back at once, and one second had 16 frames. It now grows smoothly, and the worst second of a retry has 24 to 27.
- The first benchmark left the encoder on its default stream, which is light for 23 s. It reported 30 frames a second just after the limit began, for the old code too.

## A try ends at its first queue

A try of the link ended as the first jam was found, after four queued samples in a row. But a spine frame queues for one sample well before the link is full, and during a try that is evidence enough.
In `sim`, with 36 viewers and 130 s of a slow link:

| link, Mbit/s | 15 | 20 | 30 | 40 |
|---|---|---|---|---|
| seats given in the try, before; after | 66; 9 | 25; 12 | 17; 12 | 13; 12 |
| frames in any viewer's worst second, before; after | 29; 30 | 30; 30 | 28; 30 | 29; 30 |

## Misses

- **With a queue of 5 ms the relay notices nothing,** and its viewers get 2.7 frames a second. A policer would be the same. The relay's small messages to its parent mostly pass such a link, so their loss is weak evidence.
- With no seats elsewhere the viewers stay, and each one's controller leaves out frames. At 40 Mbit/s for 32 viewers, the worst second in `sim` had 6.
- A jam of half a second costs the relay its free seats for a minute, and all is restored only after two. A shorter memory would try a link that stays slow more often.
- A relay cannot tell its own link from its site's, if its parent and its viewers are both beyond that. All of that site's relays then send their viewers to other sites, which is right only if those have room.
