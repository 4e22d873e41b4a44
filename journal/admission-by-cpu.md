# Admission by CPU

This is the design of version 0.2.0. [One capacity](one-capacity.md) replaced its filter and its override.

## The problem

A relay that admits more than its core can carry fails everyone. With admission by CPU turned off, 3,000 viewers on one
core had a median join of 25 s and gaps of 30 s. A seat limit cures that only if the operator knows the number, and it
depends on the machine, the links and the lecture.

All figures here come from `bench/overload/overload.py`, which pins one relay to one core, sets no seat limit, and offers
it the viewers of `one-relay.json` in any number. The machine had 32 vCPUs of AMD EPYC, and other work kept its load average
between 25 and 100, so a core's speed varied by a third within a run. Such a core held all ten checks with 1,000 viewers
in one run, and failed four with 1,400 in another.

## The result

`bench/overload/overload.py --viewers 3000 --join 3 18`, for 70 s, at commit 59ba0b8:

| run | admitted | checks 5 and 8 | worst gap | first refusal: median, p99 | late for check 7 |
|---|---|---|---|---|---|
| seed 1 | 664 | hold | 286 ms | 111, 466 ms | 0 |
| `--seed 2` | 617 | hold | 297 ms | 109, 479 ms | 0 |
| `--seed 3` | 637 | hold | 394 ms | 117, 546 ms | 0 |
| `--retry-ms 300`: the refused ask ten times as often | 634 | hold | 380 ms | 143, 1,870 ms | 2 |
| `--storm 2500`: 500 more ask each second, for 5 s | 651 | hold | 279 ms | 340, 2,574 ms | 40 |
| no admission by CPU | 3,000 | fail 56,061 times | 32 s | none | 2,198 |

All ten checks hold in the first three. **A storm does not hurt those admitted, but it does make some refusals late.** A
refusal needs a handshake, a handshake costs about 0.9 ms, and a full core has no room for 500 a second.

## What to measure

**How busy the thread is now** was never an option. A screen that is still while everyone joins would let in too many for the
video that follows, and a storm of handshakes would shut out viewers for whom there is room.

**Fixed costs and one learned speed** (commit c238650) was the first design. It assumed 100 µs a second for each viewer and
1.2 ns a byte. The guess was wrong by a factor of six: 1,400 viewers of a still screen fill a core, so upkeep costs more than
bytes do. The speed factor took the error, and the estimate fell from 450 seats to 120 whenever the screen went still. It also
laid refused viewers' handshakes on those who were watching. Of 1,000 viewers it admitted 452.

**Three costs, each corrected by its share of the error,** failed on the model machine of `cpu_gauge_test.cpp`, and was not
committed. A still screen teaches it nothing about bytes, so on a machine three times slower than its first guess it
admitted 1.48 cores' worth.

**Three costs in a Kalman filter** is what stands. Its prior says that a machine is slow at everything alike, so the first
samples move all three costs, and later changes in the mix tell them apart. It plans with one standard deviation of caution,
which is what stops a rush from overrunning a slow machine before it has been measured. Three corrections came from real runs:

- A lightly loaded loop wastes time on wake-ups, so such a sample gives only a range for the cost.
- A saturated thread looks cheap, because it batches more as it falls behind. Such a sample is only a lower bound.
- A waiting crowd takes every seat that a fast moment offers, and nobody is ever evicted. One run admitted 816 where the
  estimate averaged about 680. A full relay's seats now rise with a time constant of 20 s.

## How full

At a target of 90%, two runs in five admitted 901 and 1,086 while their cores were fast. The cores then slowed by a quarter,
and both failed check 8. At 80% that was not seen in five runs, which is not proof.

80% refuses viewers that the core could carry within the promises, so an operator's own limit is trusted up to a point.
At 2.5 times the estimate (commit 59ba0b8), two trials of `one-relay.json` on the busy machine admitted all 1,000 and then
failed checks 4, 5, 7 and 8. At the same load as 1.7 times, another trial there refused half of them, and failed check 7 alone.
Refusing is what was promised, so 1.7 stands. `one-relay.json` therefore passes only on a core whose estimate stays above 590.

## Refusals must be cheap

The gauge alone was not enough. Two changes to the viewer mattered as much:

| | before | after |
|---|---|---|
| A refused viewer keeps its connection for its retries | 1,677 waiting caused 230 to 470 handshakes a second; checks 4, 5, 7 and 8 failed | none |
| It repeats an unanswered retry after 300 ms, not 40 | a relay that slowed was asked faster; 2,228 waiting at `--retry-ms 300` broke check 8 | check 8 holds |

The first brought a bug of its own. A second copy of a refused request could win a seat that had just come free, while its
viewer held the refusal and ignored the key that it was sent. A relay now repeats its refusal to such a copy.

Starting one handshake a round instead of up to 8 was meant to leave handshakes only the slack. It was tried and dropped:
those admitted fared no better, the rest raced more handshakes and fell back to WebSocket, and late answers rose from 0 to 37.

## Which rate to plan for

Seats were first planned for 3 Mbit/s or the highest rate seen, since the lecture never sustains the cap of 8. The results above
are on that plan. But real video takes more than 3, and nobody is evicted, so a relay with default settings that filled during
slides failed its viewers once a video began. A relay with no `max_viewers` now plans for the cap.

`overload.py --viewers 1000 --seconds 62`, one run each, at a load average of 25 to 38. The video begins at 45 s.

| video | plan | admitted | worst gap | violations |
|---|---|---|---|---|
| `--video-scale 2.5 --seed 2` | 3 Mbit/s | 1,000 | 437 ms | 21, of checks 7 and 8 |
| | the cap | 758 | 245 ms | none |
| `--video-scale 3`, which holds the stream at its cap | 3 Mbit/s | 993 | 1,628 ms | 2,154, of checks 4, 5 and 8 |
| | the cap | 764 | 356 ms | 28, of check 8: witnesses showed 27 frames a second |

It costs a quarter of the seats. An operator who sets `max_viewers` has sized the relay, and keeps the old plan: `one-relay.json`
needs that, and so does every trial.

## What is not covered

The last row still misses. Slides and a 2 Mbit/s stream tell the cost of a byte only roughly, and the estimate fell from 760 seats
to about 400 once the video had been seen. With 100 viewers the same stream holds all ten checks, so the cause is load.

The stretch of 1.7 was not tied to how busy the thread is now. A rush of joiners may fill a core for a moment, and `one-relay.json` must
refuse nobody.
