# K36: a relay that is short of CPU degrades those who watch

**Found by** `bench/overload/overload.py --viewers 1600 --max-mbps 3.2`.

**Cause.** An idle relay cannot measure what a viewer costs on its host, so a rush takes the seats of its first estimate. Once it is over its capacity it evicts nobody, and lowered everyone's frame rate alike.

**Fixed in part.** Between two samples of the gauge, newcomers now get at most half of the seats that are left, or 32. The rest are told to wait, and not refused. So the gauge has seen a load before the last seats go.
It can delay a join by up to about a second, at a relay that a rush fills to over half of its CPU's seats. Those who were watching never wait.

**Still open** (`short-of-cpu`). A host that is over 2.5 times as slow as the first estimate is overfilled by the first step (`CpuGauge.SeatsNoMoreOfARushThanAVerySlowCoreCarries`). Smaller steps would make joiners late on every host.
A relay that loses part of its core lowers everyone's frame rate (`OverloadedRelay.ThatIsShortOfCpuKeepsTheFrameRateOfThoseItHasSeatsFor`).

**Tests.** `OverloadedRelay.ThatHasYetToMeasureARushHasNewcomersWaitAndRefusesNone` and `CpuGauge.SeatsNoMoreOfARushThanItsCoreCarries`.
Both use models of the host. Neither shows the slide flip that overloads a real relay at a low cap.

**Tried and undone: thinning the newest first.** The viewers beyond the seats fell to 15 and then 7.5 frames a second before the others lost any. Check 8 then failed more often than at 0d73cb9, which ran alternately with it.

| case | failures of check 8 before | after |
|---|---|---|
| too many ask | 0, 11, 59 | 63, 96, 417 |
| heavier content | 0, 0, 12 | 0, 1, 81 |
| a neighbour, and a second relay | 325, 269, 371 | 135, 362, 413 |
| a neighbour, and no room | 73, 11, 432 | 166, 221, 209 |
| a low cap | 0, 0, 0 | 0, 0, 232 |

The likely reason is that the newest stay at 7.5 frames a second for long, where a short spell at 15 kept everyone's mean over 20.

**After the undo,** the two were alternated again, on another host. Neither is better, and on that host both fail the first case, in which nothing but a waiting crowd troubles the relay.
That was not traced. The swarms of all five cases shared the machine with the relays.

| case | failures of check 8 at 0d73cb9 | at 6f378f0 |
|---|---|---|
| too many ask | 399, 11, 426 | 365, 422, 0 |
| heavier content | 12, 11, 11 | 11, 11, 12 |
| a neighbour, and a second relay | 359, 354, 361 | 361, 336, 392 |
| a neighbour, and no room | 383, 398, 34 | 377, 306, 432 |
| a low cap | 18, 0, 0 | 0, 0, 0 |

The third case failed checks 4 and 6 in one run of three, both with the ladder and after its undo, and in none of six at 0d73cb9.

**Later.** A relay now [times its host at its start](../measured-hosts.md), which closes the first open case.
