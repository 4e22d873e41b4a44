# What a relay sends and reads, beside the least

Against 0.7.0 a relay took 0.99 of the CPU on `lecture.json`, where the aim is 0.65, and 0.96 on a real lecture's sizes, where it is 0.60. A prototype had reached 0.75 on the second.

## The counts

These are `bench/relay/side_by_side.py`, with a counter at each place that sends or reads ([the patch](relay-sends-counters.patch), on db719fec). The lecture had four relays of 70 viewers, and the slides one of 300.
A *send* is one crossing of the kernel. The least is one batch and one answer for every two frames, which is all that the gate allows.

| for a viewer-second | lecture | slides and sound | least |
|---|---|---|---|
| **sends** | **30.7** | **35.5** | **15** |
| two frames in a batch | 10.9 | 12.5 | 15 |
| a frame alone, since the gate held its partner | 2.5 | 1.9 | 0 |
| frames to links that get no batches | 9.3 | 4.2 | 0 |
| repairs; probes | 0.6; 1.6 | 0.1; 1.6 | 0.5 |
| sound alone | | 12.5 | 0 |
| notices alone | 1.3 | 0.8 | 0 |
| answers to spare connections | 2.0 | | 0 |
| batches that the kernel takes as two | 2.5 | 1.9 | 0 |
| packets in all of those | 252 | 78 | |
| **packets read** | **51.0** | **47.1** | **38** |
| confirmations and pings | 27.5 | 23.9 | 15 |
| bare ACKs, which the browser decides on | 23.5 | 23.2 | 23 |

| for a relay's second, in the lecture | |
|---|---|
| rounds: of 8 ms; of 4; of 1 | 78; 75; 12 |
| calls that send; that read | 443; 255 |
| from other servers: pieces; beacons; receipts | 575; 39; 29 |
| to them: pieces; receipts; beacons; reports | 229; 60; 19; 9 |

In that small relay, sending takes 55% (30 in the kernel), reading 26%, waiting 7% and the other servers about 8%. Only about 15% follows the bytes. No function has over 5%.

## Why the prototype gained

It let sound wait for the batch with 10 ms in hand, and had three frames in a batch. **It had no gain for `lecture.json`,** which is silent and has frames too large to pack.
We had kept 80 ms in hand, and only on links that seldom lose. In `sim` the 18% of viewers on lossy or far links then made two thirds of the lone sounds: up to 50 a second each.

## Rounds

A small relay costs twice as much for each viewer as a full one, since each wake-up finds the caches cold. That is about 90 µs when it serves a viewer, and 14 when it has none.
The CPU is of three relays of 65, side by side on two seeds. The rest is `sim` with [rounds](relay-rounds-sim.patch), on 146 viewers of whom 84 are on weak or far links.

| rounds | CPU | uneven on weak Wi-Fi; weak home; far, % | runs with a raw gap over 100 ms |
|---|---|---|---|
| **4 ms** | 1 | 0.40; 0.80; 2.5 | 5 of 24 |
| 8 ms, and 4 while a burst is paced | 0.96 | | |
| 8 ms, with more weak links in batches | | 0.58; 0.99; 3.3 | 10 of 24 |
| 4 ms, with the same | | 0.45; 0.79; 2.5 | 7 of 24 |
| 8 ms, and a round at each new frame (4 seeds) | | 0.58; 1.00; 3.1 | |
| 12 ms (2 seeds) | | 1.0; 1.8; 6.9 | |
| 16 ms, never hurried | 0.81 | | |

So the rounds of 8 ms did lengthen the gaps, and they are gone. **Wake-ups are a fifth of this relay, and only weak links' smoothness can pay for them.** A relay of 65 has a dozen such links, which need some 300 sends a second at their own moments.
We had hoped that a round at each new frame would make up for the longer ones. It did not, since the loss is in the answers' waits. Some 14 ms more playout for weak links would, by reckoning, but a relay that idles for 95% of the time should not spend a student's delay.

## Sound on more links

Sound kept time for a change of relay, and then more for its copies. Those are separate risks, so it now keeps the longer of the two. It also rides on paced frames, and the border of 100 seats counts the whole host, since a campus has few seats of one lecture on a thread.
These are `sim` on 8 to 12 seeds of 140 viewers, with a real lecture's sizes. The sends are weighted as the lecture's links are. The middle rows also had more links in batches, which saves about 2 sends.

| | sends for a viewer-second | holes a minute: weak Wi-Fi; far; the others |
|---|---|---|
| before | 34.2 | 0.02; 0.01 to 0.04; 0.01 |
| the longer of the two reserves | 26.5 | **0.15;** 0.01; 0.01 |
| and riding on paced frames | 25.1 | **0.13;** 0.06; 0.01 |
| and no longer wait for a lossy link's answer | | **0.10;** 0.07; 0.01 |
| **and a lossy link's sound waits 30 ms at most** | | 0.035; 0.05; 0.015 |

A radio's bursts of loss last up to 100 ms, and only time protects against them. So weak Wi-Fi paid with one more hole an hour.

**That was taken back, since no weak link may get worse.** Sound again rides only on links that have no queue and lose under 3%. It still rides on their paced frames, and the border still counts the whole host.
These are `sim` for 120 s with a real lecture's sizes, on one relay with 80 viewers on weak Wi-Fi and 20 on each other link of `one-relay.json`.

| holes a minute | seeds | weak Wi-Fi | far | home | weak home |
|---|---|---|---|---|---|
| 0.7.0 | 6; 24 | 0.021; 0.027 | 0.004; 0.002 | 0; 0 | 0; 0.001 |
| riding on every link | 6 | 0.047 | 0.009 | 0.013 | 0 |
| **as built** | 6; 24 | 0.030; 0.031 | 0; 0.001 | 0.004; 0.006 | 0; 0 |

On weak Wi-Fi that is about 116 holes against 102, which chance can explain. Home links, which lose up to 3% and do ride, have one in 2.6 hours where they had none.

**The border of 100 seats stays,** so the miss of `empty-voters` is still only avoided. It is [a race that no viewer can resolve](conflicts.md#a-relay-that-is-lost-as-it-begins-to-count-a-viewer), and any new deal of its seeds may show it.

## Against 0.7.0

These are `side_by_side.py`, with both builds' profiles, on four vCPUs of a machine at a load of 70 to 240. Only the ratios mean anything. **Every aim is still missed.**

| | CPU | aim | worst gap, ms: 0.7.0; now |
|---|---|---|---|
| `--slides --viewers 250` | 0.84, 0.82, 0.76 | 0.60 | 97, 123, 173; 96, 141, 176 |
| `--relays 2 --viewers 130` | 1.04, 1.00 | 0.65 | 96, 206; 96, 216 |
| `--lectures 1`, whose code has not changed | 0.63 | 0.35 | |

conda-forge's newest MediaMTX is still 1.17.1, which [was measured before](relay-fixed-costs.md#on-an-idle-machine).

## The lecture at full size

These are all the runs of `bench/relay/trial_figures.py scenarios/lecture.json --seed N`, for 0.7.0 (88df3d68) and 996fc1ee in turn, each built by `./run.sh`. The VM had 32 vCPUs of AMD EPYC and did nothing else. Under 2 s of CPU were stolen in a run.
Each cell has the seeds 9301, 9302 and 9303, which were fresh. In every run all 3,000 were admitted, and all twelve checks held.

| figure | 0.7.0 | 996fc1ee |
|---|---|---|
| relay CPU for a viewer-second, µs | 1,122; 1,031; 1,089 | 1,096; 1,073; 1,131 |
| worst gap, raw and net alike, ms | 130; 151; 131 | 169; 136; 239 |
| viewers with a raw gap over 150 ms | 0; 0.03%; 0 | 0.03%; 0; 0.07% |
| freezes | 0; 0; 0 | 0; 0; 1 |
| uneven, % | 0.59; 0.60; 0.59 | 0.59; 0.60; 0.59 |
| delay p99, ms | 422; 430; 426 | 422; 431; 425 |
| age p99, ms | 441; 450; 445 | 442; 450; 444 |
| first picture p50, ms | 405; 397; 401 | 399; 400; 404 |
| first picture p99, ms | 984; 1,028; 972 | 985; 1,042; 995 |
| lowest frame rate | 29.6; 29.6; 29.7 | 29.7; 29.6; 29.7 |
| bytes | 1.696; 1.701; 1.699 | 1.698; 1.699; 1.698 |
| GB between servers | 2.68; 2.62; 2.63 | 2.64; 2.64; 2.63 |
| the swarm's worst lateness, ms | 27; 28; 21 | 25; 25; 26 |

**The lecture's relays have gained nothing:** they take 0.98, 1.04 and 1.04 of the CPU, where the aim is 0.65. The medians differ by less than 0.7.0's own range.
The worst gap was longer on two seeds of three, and one viewer froze. That rests on one or two viewers of 3,000 in a run, so three runs cannot tell it from chance.

### The longer gaps were chance

We looked for the change that had lengthened them, and found that none had. `sim` played `lecture.json` on 24 seeds (9411 to 9418, 9421 to 9428, 9431 to 9438), and `trial` on four more, in turn on an idle VM.

| | 0.7.0 | now (`sim`: b35cf93b; `trial`: b8f86ff9) |
|---|---|---|
| `sim`: a run's worst raw gap, ms: median; worst | 125; 287 | 127; 212 |
| runs with one over 150 ms; freezes | 5; 0 | 5; 0 |
| `trial`, seeds 9501 to 9503: worst raw gap, ms | 200, 139, 177 | 146, 139, 175 |
| freezes | 0 | 0 |
| relay CPU for a viewer-second, µs | 1,057; 1,062; 1,108 | 1,173; 1,128; 1,146 |

On seed 9504, 0.7.0 had 134 ms. The new build's run lost 606 s of CPU to the hypervisor, where the others lost 36 at most. Its swarm was 568 ms late, and it had 9,924 freezes and broke checks.
The worst gap is one far or weak viewer's bad luck, and often the same viewer's at the same moment in both builds. 0.7.0's own earlier runs had [161 and 204 ms, with a freeze](where-the-time-goes.md#070-88df3d68).

The CPU was 3% to 11% higher, before the profile was renewed. Side by side the two builds make the same sends, reads and wake-ups. The new one makes 7% more system calls, because a server that keeps records
reads 32 files of `/proc` a second for its notes of usage. A server with no records does not.

## The figures of 0.8.0

These are 88df3d68 and 6ba4ca33 in turn, each built by `./run.sh`, on a VM of 32 vCPUs of AMD EPYC that did nothing else. The slides and the empty lecture ran at once, on separate cores.
The commands, in `bench/relay`, are `trial_figures.py scenarios/lecture.json` (seeds 9611 to 9613), `side_by_side.py --slides --viewers 800` (9621 to 9623) and `side_by_side.py --lectures 1 --seconds 55 --settled 38` (9631 to 9633).

| | 0.7.0 | 0.8.0 | ratio | aim |
|---|---|---|---|---|
| the lecture, µs a viewer-second | 1,107; 1,159; spoilt | 1,055; 1,187; 1,070 | 0.95; 1.02 | 0.65 |
| its worst gap, ms | 146; 154 | 139; **186;** 151 | | no longer |
| its freezes | 0; 0 | 0; **2;** 0 | | 0 |
| slides and sound on a full relay, µs a viewer-second | 466; 445; 560 | 361; 410; 366 | 0.77; 0.92; 0.65 | 0.60 |
| those of its 800 that one thread refused at some time | 311; 135; 263 | 115; 324; 137 | | |
| its holes in sound a minute | 0.004; 0.010; 0 | 0.003; 0.008; 0.031 | | |
| an empty lecture's relay, ms a second | 12.8; 16.1; 15.5 | 10.5; 14.5; 12.2 | 0.81; 0.90; 0.79 | 0.35 |
| its wake-ups a second | 286; 289; 295 | 100; 102; 99 | 0.35 | |
| CPU seconds that the VM waited for its host, in each round | 3; 2; **1,091** | 1; 25; 1 | | |

**Every aim for CPU is missed.** The hypervisor spoilt 0.7.0's third round, whose lecture had 25,505 freezes, so its other two ratios may flatter us. All other lectures held the twelve checks.
Over all eight sound pairs of this page the new builds had the longer worst gap in three, and three freezes against none. Two of those were in the round that waited 25 s. `sim` shows no difference.

The faults and the full link were compared in `sim`, on seeds 9641 to 9643.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| `rough-day`: worst raw gap, ms | 128; 273; 143 | 128; 248; 143 |
| its viewers over 150 ms | 0; 1; 0 | 0; **13;** 0 |
| its freezes | 0; 1; 0 | 0; 1; 0 |
| its violations | one of `recovery.key_sent`, on the first seed | the same count, on the same seed |
| `full-gigabit`: worst raw gap, ms; freezes; holes | 95; 0; 0 on each | the same |

Neither the 13 viewers nor the violation is traced.

## Not built

| idea | sends saved | why not |
|---|---|---|
| [One answer with no queue clears the link's record](relay-sends-jitter.patch) | 1.8 | About 3% of the CPU, and `shared-lecture` was no worse. But it deals every saved run anew, and 2 of the first 37 then failed their tests. We did not trace them. |
| The same, and a queue must last twice as long | 3.4 | Weak Wi-Fi gets batches, and is a tenth less even. |
| Batches on every link | 5.6 | `shared-lecture` was uneven for 2.2% against 1.5%, and froze. |
| More patience before a probe on a near link | 0.3 | Too little. |
| More padding, so that no batch is split | 2.5 | About 1% more bytes, for sends that are warm and cheap. |
| Pinging spares every 4 s | 1.5 | A viewer's diagnosis rests on those answers being fresh. |
| Loading the hot code into the cache at each wake-up; huge pages for it | | 0.94 and 1.00, in one run on an overloaded machine. |

The third, fourth, fifth and sixth together took 0.81 and 0.86 of the CPU. **So even they would miss 0.65,** unless the rounds were 16 ms as well.
