# Rounds that nobody sees

[Batches and rounds](relay-batches.md) saved three tenths of a relay's CPU, and the lecture became less smooth: a worst gap of 232 ms against 135, and joins 38 ms later. `three-hosts.json` refused up to a third of its class.

## The worst gaps were not the batches'

We had guessed at the batches' later turn to a spare. But `sim` showed the gaps too, and the four that we traced all came just after a viewer's first picture. A rule that keeps a long replay from starving a key held the spine back for 250 ms at a time.
It also ran for a joiner, who has no replay, and its last hold outlasted the key. So the joiner showed three frames, stood, and asked its spare. The hold now ends with its reason.

| `sim lecture-fifth.json`, seeds 11 and 12 | worst gap, ms | uneven, % | delay p99, ms | join p50, ms |
|---|---|---|---|---|
| 0.5.0 | 131, 118 | 0.10, 0.13 | 420, 428 | 362, 367 |
| with the hold | 157, 223 | 0.24, 0.25 | 423, 430 | 363, 367 |
| without it | 95, 123 | 0.11, 0.14 | 421, 422 | 362, 367 |

## The joins were the pacer's

A pacer's bucket holds one burst, so it lost all the time by which a round was late. A key is some 80 bursts. Now a sender that had more to send makes up for as much as 8 ms in its next burst, as far as the receiver takes it.
That makes real joins quicker than in 0.5.0, which lost up to 1 ms each time.

## Two designs of a round

`sim` has no rounds. These rows add them by the patches [for the grid](relay-rounds-grid.patch) and [for the loop](relay-rounds-sim.patch). They compare with the table above, where nothing waits at all, though 0.5.0 really waited 1 ms.

| design | worst gap, ms | uneven, % | delay p99, ms | real wake-ups a second | real CPU against 0.5.0 |
|---|---|---|---|---|---|
| The core puts seats' deadlines on a grid of 5 ms, and input waits as long. | 148, 191 | 0.15, 0.18 | 432, 436 | 298, 310 | 0.70, 0.73 |
| The same with 8 ms. | 155, 161 | 0.18, 0.21 | 435, 442 | 245, 254 | 0.66, 0.66 |
| **The loop has rounds of 4 ms, and the core may hurry it.** | 139, 145 | 0.14, 0.16 | 421, 427 | 284, 289 | 0.66, 0.66 |
| The same with 5 ms. | | | | 248, 249 | 0.61, 0.63 |

With the grid, the deadlines of the uplink and of QUIC fell between its points. Its worst gaps were of far viewers after an outage, whose probes it had thinned, and in their catching up. So in the second design a seat that is *pressed* has rounds of 1 ms:

- A far viewer that is catching up, since each step of its picture takes a round trip.
- A link in an outage, whose probes are closer than a round.
- A receiver that takes only short bursts, while it is owed more: Firefox, a WebSocket or a child relay.
- A link that has held the rate under half the usual. We had missed this one. In `thin-links.json` the doubled bursts overdrew the policers, whose viewers' delay p99 was 420 to 514 ms. It is now 379 to 416, and was 365 to 390 in 0.5.0.

A far viewer's playout is five round trips, so the wait added 12 ms to the lecture's p99. The relay now leaves half a round out of the round trip that it tells. We did not take 5 ms, since weak links are already a little less even at 4.

## What each change gains

These are `bench/relay/side_by_side.py --relays 2 --viewers 130`, on a VM of 32 vCPUs at a load of 40 to 60. Each figure is against the row above, in the same run.

| change | CPU |
|---|---|
| rounds of 4 ms, and the pacer that allows them | 0.88, 0.87 |
| sound sent with no allocation, and the next seat's or packet's memory loaded early; with sound | 0.97, 0.97 |
| a profile | 0.95, 0.96, 0.95 |
| and link-time optimisation, which alone had gained nothing | 0.94, 0.95, 0.96 |

The profile is flat. In a relay of 500 with sound, the kernel has 49% and AES 7%, and the rest is mostly first touches of memory. In a relay with no viewers, one wake-up cost this VM about 100 µs.

**The profile is stored in the repository.** Training in each build would put a trial between two builds of the core. GCC checks each function against its profile, and compiles a changed one as usual.
Only the relay program has the profiled copies, so the lab, the mutants and the linter see none of it.

Not built: larger packets, since all that is done for each packet is about 12% and a sixth of that would go. Sealing straight into the socket's queue would save about 1%, and so would records that cost nothing to encode.

## Sound took the seats

We had guessed that the gauge's costs were stale. `bench/relay/cost_fit.py --viewers 250` gave these, on a host about twice as slow as the reference. The first column includes some 160 µs of the relay's own upkeep.

| stream | µs for a viewer-second | ns for a byte |
|---|---|---|
| silent | 506 | 1.37 |
| with sound | 744 | 1.43 |

Without the upkeep, the silent figures stand just as the gauge's 250 and 1. But it knew nothing of sound, which adds three fifths to a viewer and hardly any bytes. So a still screen with sound looked like a slow host, and the gauge keeps to its gloomiest reading.
`three-hosts.json` has a still screen just before its relay dies. Sound now has its own cost.

The gauge also gave seats back only once nine in ten were taken, but a dead relay's viewers come within one sample. It now counts half of its spares as needing a seat.

## A head start on a full link

`full-gigabit.json` had frozen one viewer on a weak radio in two of six trials. A slide fills that link for 200 ms, and by turns every viewer has it at the last moment. Lossy and far links now go first in such a rush.
These are eight seeds of `sim`, with 120 viewers on 500 Mbit/s, a playout of 240 ms and a slide about every second.

| | worst gap, ms | lowest frame rate | uneven, % |
|---|---|---|---|
| by turns | 120, 188, 95, 95, 117, 109, 150, 129 | 29.4 to 29.7 | 5.1 to 6.7 |
| a head start after any lull of 50 ms | 95 in all | 29.9 to 30.0 | 5.6 to 6.8 |
| **only after a lull of 500 ms,** on the first three seeds and the seventh | 95, 111, 95, 95 | 30.0 | 5.6 to 6.6 |

The price is that good links are slowed a little more often. With the short lull, a stream that stays at its cap was always in a rush, and its delay p99 was 426 ms where 410 is allowed.

## Hard links

These are `sim` on seeds 21 to 23. The new build has rounds of 4 ms by the patch, and 0.5.0 has none. The first two rows are from before the rule for held-down links.

| | 0.5.0 | with rounds |
|---|---|---|
| `shared-lecture`: worst gap, ms; freezes | 147, 95, 171; 0 | 213, 95, 195; 1, 0, 1 |
| `shared-radios`: freezes | 152, 154, 159 | 159, 153, 173 |
| `thin-links`: delay p99, ms | 745, 780, 769 | 780, 827, 802 |

So each is a little worse, or within its noise. The rounds are not what moves `shared-lecture`: its first and third seeds gave 197 and 117 with no rounds, and 282 and 164 with rounds of 1 ms. It needs more seeds than we gave it.

## At full size

These are `holdfast trial` with seeds 4721 to 4723, in turn, on an otherwise idle VM with 32 vCPUs of AMD EPYC. **The smoothness is back, and every aim for the CPU is still missed.**

| `lecture.json` | 0.5.0 | 7c5512a0 |
|---|---|---|
| CPU for a viewer-second, µs | 1,780, 1,783, 1,820 | 1,101, 1,167, 1,039 |
| checks that hold | 12, 12, 12 | 12, 12, 12 |
| worst gap, ms | 208, 116, 143 | 109, 129, 126 |
| gap p99.9, ms | 54, 54, 55 | 55, 55, 53 |
| freezes | 1, 0, 0 | 0, 0, 0 |
| uneven, % | 0.60, 0.61, 0.65 | 0.63, 0.66, 0.62 |
| delay p99, ms | 429, 424, 418 | 429, 425, 419 |
| lowest frame rate | 29.7, 29.7, 29.7 | 29.7, 29.7, 29.5 |
| first picture p50, ms | 444, 440, 438 | 398, 400, 400 |
| first picture p99, ms | 1,049, 998, 1,032 | 1,016, 977, 998 |
| bytes | 1.682, 1.685, 1.684 | 1.697, 1.699, 1.697 |

| one thread, one run each | 0.5.0 | 7c5512a0 |
|---|---|---|
| `one-relay.json`: CPU for a viewer-second, µs | 778 | 541 |
| admitted in the end; refused at some time | 850; 156 | 1,000; 195 |
| worst gap; first picture p50 and p99, ms | 162; 515, 1,081 | 148; 375, **1,462** |
| 2,600 ask within 14 s: seated 18 s later | 952 | **851** |
| worst gap; first picture p50 and p99, ms | 134; 521, 1,262 | 121; 385, **1,501** |

| `three-hosts.json` | 7c5512a0 |
|---|---|
| refused, where it had been 726 to 1,060 | 405, 404, 306 |
| worst raw gap, s | 15.1, 15.2, 15.0 |
| CPU for a viewer-second, µs | 1,100, 1,086, 1,093 |

The whole class is seated in `three-hosts.json`, and the first refusals come 3 s after the relay's death. We had reckoned with 700 µs, but the 12 cores of simulated viewers slow the relays as much as any neighbour.
At 1,090 µs, 750 viewers keep a thread 0.82 busy at the stream's mean rate, so the gauge is right to refuse. It would take a third thread, or a seventh less CPU.

A fresh profile changed little: 8f9d3cd9 took 0.59, 0.61 and 0.57 of 0.5.0 on the lecture, and 0.69 on one relay. `three-hosts.json` still refused 343, at 1,094 µs.

## What holds the seats back

We had guessed that the gauge takes the work for refused viewers for slowness. A trace does not bear that out: the seats rose while up to 261 were being refused. In it, 1,400 viewers of `one-relay.json` asked one thread from 3 to 13 s,
and `/metrics` was read each second. Each build ran once, in turn, with a core of its own on a busy VM.

| at | the screen | f6109570: seats; seated; busy | 0.5.0: seats; seated; busy |
|---|---|---|---|
| 2 s | nobody watches | 770; 0; 0.01 | 1,271; 0; 0.01 |
| 10 s | moving | 995; 895; 0.64 | 879; 875; 0.89 |
| 14 s | moving | 1,110; 1,099; 0.39 | 870; 879; 0.67 |
| 19 s | moving | 1,193; 1,188; 0.40 | 794; 879; 0.65 |
| 22 s | still | **977;** 1,227; 0.37 | 721; 879; 0.34 |
| 31 s | moving | **977;** 1,227; 0.55 | 738; 879; 0.79 |

That is 1.40 times the viewers, where the crowd of 2,600 above gave 0.89. That larger crowd was not traced, so its refusals may yet matter. Three things hold the seats down here:

- The rehearsal began at 770, under two thirds of what the thread then carried.
- A busy relay gives seats back at about 2% a second, so a crowd is refused first and seated later.
- **A still screen reads as a slower host.** Batches made a moving screen far cheaper, and a still one only a little. It now costs about 300 µs against 400, where the gauge's costs expect half. The gauge keeps that gloomiest reading, and lost a fifth of its seats at once.

So the next thing to try is a higher `kViewerCost` and a lower `kByteCost`, fitted on a full relay and not on 250 viewers. It was not built. It must be tried with the stream at its cap and with Firefox, since both get fewer batches.

The profile of that full relay is still flat: the kernel has 52%, our code 37% and AES 7%, and no function has over 5.1%.
