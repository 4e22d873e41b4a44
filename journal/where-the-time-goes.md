# Where the time goes

One table for each big change of the main job, `scenarios/lecture.json` at full size, the newest last. Each is the output of `holdfast check RECORDS --time`, whose [method](../src/service/records/README.md#where-the-time-goes) is in the manual.

## 0.7.0 (88df3d68)

Two runs of `trial` on an idle VM of 32 vCPUs (Intel Xeon), with 3,000 viewers and 40 relays on loopback, and records in memory. Both held all twelve checks.

| | seed 9101 | seed 9102 | the limit, and how it was counted | over the limit |
|---|---|---|---|---|
| a small frame is held, ms: half; 99% | 57; 234 | 57; 239 | 25; 78: making it, half of each round trip, and its bytes on the downlink | 2.3; 3.0 |
| a page turn is held | 126; 228 | 125; 228 | 82; 152: the same | 1.5 |
| first picture | 402; 1,021 | 400; 972 | 143; 500: two round trips and a key | 2.8; 2.0 |
| worst gap, ms; freezes | 161; 0 | 204; **1** | 67: one skipped capture | 2.4 to 3.0 |
| relay CPU for a viewer's second, ms | 0.90 | 0.89 | 0.23: a program that only seals, sends and receives those packets, on another machine | about 4 |
| bytes over a loss-free chain | 1.70 | 1.70 | about 1.1: the chain, its losses and one key each | 1.5 |

The tables below are of seed 9101. In seed 9102 no phase ended over 13% sooner or later at any of the three percentiles, but its last page turn was held at 475 ms.

| 6643179 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 12 | 14 | 22 | 40 |  |  |  |  | 12 | 22 | 12 |
| at the relay | 13 | 17 | 24 | 43 |  |  |  |  | 1 | 3 | 2 |
| gate open | 16 | 57 | 165 | 438 | 13 | 17 | 24 | 43 | 0 | 151 | 191 |
| first piece sent | 30 | 62 | 166 | 438 | 13 | 17 | 24 | 43 | 4 | 48 | 1 |
| last piece sent | 34 | 70 | 180 | 466 | 13 | 17 | 24 | 43 | 0 | 73 | 15 |
| **held** | 57 | 100 | 234 | 543 | 25 | 42 | 78 | 113 | 17 | 69 | 63 |
| shown | 241 | 244 | 368 | 543 | 25 | 42 | 78 | 113 | 185 | 226 |  |
| held, for 33833 more in a fault | 55 | 134 | 582 | 2055 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 87% of them were on far links.

| 14774 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 57 | 62 | 62 | 62 |  |  |  |  | 57 | 62 | 57 |
| at the relay | 58 | 63 | 65 | 65 |  |  |  |  | 1 | 3 | 2 |
| gate open | 58 | 64 | 102 | 246 | 58 | 63 | 65 | 65 | 0 | 43 | 47 |
| first piece sent | 77 | 85 | 102 | 252 | 58 | 63 | 65 | 65 | 18 | 24 | 8 |
| last piece sent | 95 | 130 | 193 | 312 | 58 | 63 | 65 | 65 | 17 | 111 | 97 |
| **held** | 126 | 163 | 228 | 326 | 82 | 111 | 152 | 176 | 28 | 82 | 43 |
| shown | 241 | 244 | 375 | 492 | 82 | 111 | 152 | 176 | 117 | 187 |  |
| held, for 80 more in a fault | 119 | 215 | 862 | 862 |  |  |  |  | | | |

The slowest 1% spent longest before "last piece sent", and 51% of them were on campus_weak links.

| 3000 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 101 | 238 | 486 | 1117 | 37 | 108 | 244 | 279 | 101 | 486 | 591 |
| key begun | 88 | 230 | 510 | 1200 | 27 | 81 | 183 | 209 | 0 | 242 | 27 |
| key held | 367 | 592 | 904 | 1621 | 143 | 338 | 505 | 584 | 261 | 475 | 393 |
| **first picture** | 402 | 656 | 1021 | 1776 | 143 | 338 | 505 | 584 | 35 | 142 | 136 |
| member | 694 | 1190 | 2310 | 3344 | 156 | 355 | 559 | 644 | 281 | 1368 |  |

The slowest 1% spent longest before "seated", and 87% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 40 relays | 190 | 311 | 396 | 543 | | | | | |
| relay-31, the middle one | 200 | 305 | 372 | 426 | 1517 | 0 | 4.5% | 0.0% | 0.0% |
| relay-26, among the last | 239 | 381 | 444 | 543 | 1055 | 0 | 3.9% | 0.0% | 0.0% |
| relay-27, among the last | 235 | 360 | 416 | 504 | 1712 | 0 | 5.0% | 0.0% | 0.0% |
| relay-12, among the last | 231 | 357 | 414 | 487 | 1966 | 0 | 5.7% | 0.0% | 0.0% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (1) | 5.8 (5.8) | 3.4 (3.4) | 0.1 (0.1) | 0.0 (0.0) | 0.0 (0.0) | 1214 (1214) |
| relay (40) | 2.8 (4.0) | 2.1 (3.4) | 0.0 (0.1) | 0.0 (0.0) | 0.0 (0.0) | 276 (311) |
| viewers (1) | 432.7 (432.7) | 106.8 (106.8) | 1.6 (1.6) | 0.0 (0.0) | 0.0 (0.0) | 20561 (20561) |

The servers of 0.7.0 keep no notes of their usage, so a script read the same counters from `/proc` every 5 s. Its wake-ups are the scheduler's count of time slices. It could not see waits for the disk; all processes together had three major faults.

The lecture loses no relay. These failovers are from `scenarios/relay-faults.json`, seed 9103, in `sim`:

| 126 failovers, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| another relay sends | 99 | 136 | 228 | 234 | 50 | 83 | 165 | 169 | 99 | 228 | 231 |
| **a frame held** | 111 | 163 | 297 | 307 | 58 | 108 | 231 | 237 | 13 | 69 | 71 |
| key begun | 2241 | 2343 | 2523 | 2537 | 50 | 84 | 165 | 169 | 2130 | 2249 |  |
| key held | 3031 | 3183 | 3494 | 3519 | 148 | 326 | 522 | 588 | 790 | 983 |  |
| member again | 3097 | 3252 | 3662 | 3672 | 155 | 322 | 573 | 656 | 53 | 2994 |  |

The slowest 1% spent longest before "another relay sends", and 100% of them were on far links.

### What it says

- **The machines wait.** The middle relay is busy for 5% of a core, and nothing keeps it from one. For the rest it sleeps until a frame, a round of 4 ms or a confirmation, 276 times a second. So the gain is in serving more from each link and core, and not in speeding up a student.
- **The tail is the gate, on far links.** The slowest 1% of small frames wait 191 of their 284 ms for the confirmation of a reference. The last relays are no busier than the middle one, and had no fault. The playout delay hides that wait, and only a flatter tree would shorten it, at a price in bytes.
- **The last page turns are last for loss** on weak links: 97 ms go between the first piece and the last.
- **A join spends two thirds of its time on the key,** 261 ms where the downlink needs about 106. The last joiners are far, and lose packets in the handshake.
- **A failover is within twice its limit, but becoming a member again is at 20 times.** The key waits 2.1 s for the lease and for its turn.
- **The test costs most.** Its viewers take 5.4 cores, and all the relays 2.1.

### The command

| option | verdict |
|---|---|
| A script over `holdfast dump` | It was the first version. It reads the run's 38 million events as JSON, and knows nothing of blocks, lives or lectures. Its figures for another seed agree with the command's: 60, 108 and 255 ms, against limits of 26, 44 and 81. |
| **A pass beside the checks, over the same steps** | It adds 1.3 s of CPU to their 9. It is off without `--time`, since a search judges thousands of runs. |
| Usage read by whoever starts the processes | Not built. `trial` and each rig for many hosts would need their own, and a fleet that is run by hand would have none. |
| **Usage noted by each process that keeps records** | One thread, which wakes once a second. |

Relays do not record a frame's arrival, so "at the relay" is reckoned from the round trip. A late parent therefore shows as a wait for the first piece.

## 74f3eda7, on 71 hosts

This has dense lectures, packing, rounds of 8 ms and the cures for crowds. It is the worst of [three runs](lecture-on-real-hosts.md#in-turn-with-070), seed 7123, and failed checks 5 and 8. The hypervisor took 21% of the viewers' hosts, and up to 65% of a relay's.

| | here | the limit | over the limit |
|---|---|---|---|
| a small frame is held, ms: half; 99% | 61; 358 | 24; 81 | 2.5; 4.4 |
| a page turn is held | 135; 417 | 74; 145 | 1.8; 2.9 |
| first picture | 479; 1,264 | 140; 496 | 3.4; 2.5 |
| relay CPU for a viewer's second, ms | 2.2 | 0.23, on loopback | about 10 |

| 6557211 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 12 | 14 | 22 | 34 |  |  |  |  | 12 | 22 | 12 |
| at the relay | 13 | 17 | 24 | 37 |  |  |  |  | 1 | 3 | 2 |
| gate open | 20 | 90 | 264 | 908 | 13 | 17 | 24 | 37 | 2 | 251 | 296 |
| first piece sent | 30 | 92 | 273 | 916 | 13 | 17 | 24 | 37 | 3 | 46 | 15 |
| last piece sent | 34 | 107 | 289 | 1113 | 13 | 17 | 24 | 37 | 0 | 95 | 28 |
| **held** | 61 | 144 | 358 | 1209 | 24 | 43 | 81 | 110 | 22 | 90 | 86 |
| shown | 240 | 266 | 477 | 1234 | 24 | 43 | 81 | 110 | 182 | 300 |  |
| held, for 33475 more in a fault | 52 | 205 | 642 | 2034 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 36% of them were on far links.

| 22521 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 48 | 60 | 60 | 60 |  |  |  |  | 48 | 60 | 55 |
| at the relay | 51 | 61 | 63 | 63 |  |  |  |  | 1 | 3 | 2 |
| gate open | 55 | 63 | 172 | 444 | 51 | 61 | 63 | 63 | 0 | 116 | 111 |
| first piece sent | 70 | 81 | 178 | 459 | 51 | 61 | 63 | 63 | 13 | 56 | 12 |
| last piece sent | 95 | 209 | 382 | 787 | 51 | 61 | 63 | 63 | 24 | 255 | 256 |
| **held** | 135 | 237 | 417 | 831 | 74 | 102 | 145 | 176 | 31 | 104 | 52 |
| shown | 241 | 356 | 529 | 876 | 74 | 102 | 145 | 176 | 114 | 254 |  |
| held, for 111 more in a fault | 134 | 411 | 802 | 849 |  |  |  |  | | | |

The slowest 1% spent longest before "last piece sent", and 34% of them were on campus links.

| 3000 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 136 | 315 | 622 | 1210 | 36 | 109 | 256 | 280 | 136 | 622 | 689 |
| key begun | 117 | 301 | 598 | 1281 | 27 | 82 | 192 | 210 | 0 | 264 | 59 |
| key held | 429 | 700 | 1063 | 2125 | 140 | 331 | 496 | 590 | 275 | 548 | 542 |
| **first picture** | 479 | 791 | 1264 | 2241 | 140 | 331 | 496 | 590 | 47 | 186 | 183 |
| member | 817 | 1462 | 2843 | 4923 | 152 | 351 | 556 | 654 | 327 | 1733 |  |

The slowest 1% spent longest before "seated", and 39% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 40 relays | 304 | 488 | 663 | 1209 | | | | | |
| relay-30, the middle one | 252 | 485 | 649 | 1174 | 1221 | 0 | 14.0% | 12.2% | 38.1% |
| relay-5, among the last | 380 | 628 | 791 | 1070 | 2129 | 0 | 18.1% | 10.1% | 11.2% |
| relay-20, among the last | 366 | 574 | 782 | 1051 | 1480 | 0 | 8.7% | 1.2% | 0.2% |
| relay-36, among the last | 377 | 574 | 729 | 1066 | 1135 | 0 | 10.8% | 3.1% | 6.6% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (1) | 7.4 (7.4) | 5.2 (5.2) | 0.9 (0.9) | 0.0 (0.0) | 0.3 (0.3) | 1305 (1305) |
| relay (40) | 5.0 (8.7) | 6.2 (11.0) | 3.6 (28.9) | 0.0 (0.0) | 6.4 (65.0) | 496 (598) |
| viewers (1) | 902.0 (902.0) | 631.3 (631.3) | 993.6 (993.6) | 1.0 (1.0) | 21.4 (21.4) | 84293 (84293) |

Relays still mostly wait: they compute for 5% of a core, and are in the kernel for 6%. The tail is still the gate, but only a third of it is now on far links. The rest waited for confirmations from hosts that were kept from their cores.
The last relays were not the robbed ones, so their last viewers' own hosts are the likely cause. On calm hosts (15daf5b2, seed 7102) a small frame was held at 56 and 256 ms, as on one machine.

**What stands in the way of the CPU** is the kernel, which has over half of it, mostly [to send packets](relay-fixed-costs.md).

## 1c01b6a8, on 71 hosts

This is seed 7223, the only one of [four runs](lecture-on-real-hosts.md#the-lecture-meets-the-aim-in-one-run-of-four) that held all twelve checks for everyone. Each host's 100 viewers had one thread. The hypervisor took 7% of the viewers' hosts, 22% of the encoder's, and up to 64% of a relay's.

| 6620405 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 12 | 18 | 25 | 43 |  |  |  |  | 12 | 25 | 13 |
| at the relay | 14 | 20 | 27 | 46 |  |  |  |  | 1 | 3 | 2 |
| gate open | 20 | 77 | 218 | 701 | 14 | 20 | 27 | 46 | 0 | 202 | 248 |
| first piece sent | 35 | 80 | 221 | 701 | 14 | 20 | 27 | 46 | 4 | 47 | 4 |
| last piece sent | 39 | 92 | 230 | 732 | 14 | 20 | 27 | 46 | 0 | 80 | 12 |
| **held** | 61 | 123 | 287 | 821 | 26 | 44 | 82 | 120 | 20 | 76 | 68 |
| shown | 239 | 242 | 432 | 834 | 26 | 44 | 81 | 120 | 179 | 236 |  |
| held, for 34251 more in a fault | 55 | 167 | 592 | 2034 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 70% of them were on far links.

| 15062 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 57 | 66 | 66 | 66 |  |  |  |  | 57 | 66 | 58 |
| at the relay | 59 | 67 | 69 | 69 |  |  |  |  | 1 | 3 | 2 |
| gate open | 59 | 69 | 154 | 382 | 59 | 67 | 69 | 69 | 0 | 93 | 39 |
| first piece sent | 101 | 148 | 174 | 391 | 59 | 67 | 69 | 69 | 40 | 106 | 52 |
| last piece sent | 147 | 232 | 342 | 561 | 59 | 67 | 69 | 69 | 27 | 210 | 225 |
| **held** | 176 | 259 | 370 | 572 | 85 | 115 | 157 | 194 | 26 | 85 | 41 |
| shown | 241 | 336 | 456 | 628 | 85 | 115 | 157 | 194 | 76 | 173 |  |
| held, for 79 more in a fault | 166 | 414 | 924 | 924 |  |  |  |  | | | |

The slowest 1% spent longest before "last piece sent", and 32% of them were on home links.

| 3000 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 119 | 282 | 531 | 1112 | 36 | 110 | 257 | 280 | 119 | 531 | 548 |
| key begun | 104 | 293 | 567 | 1182 | 27 | 82 | 193 | 210 | 0 | 333 | 84 |
| key held | 403 | 673 | 993 | 1623 | 142 | 336 | 493 | 629 | 270 | 522 | 507 |
| **first picture** | 447 | 741 | 1114 | 1842 | 142 | 336 | 493 | 629 | 42 | 158 | 133 |
| member | 781 | 1358 | 2503 | 4118 | 156 | 353 | 538 | 699 | 320 | 1518 |  |

The slowest 1% spent longest before "seated", and 61% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 40 relays | 234 | 380 | 503 | 821 | | | | | |
| relay-37, the middle one | 246 | 379 | 446 | 596 | 1333 | 0 | 10.7% | 3.3% | 9.4% |
| relay-3, among the last | 302 | 458 | 567 | 704 | 1030 | 0 | 13.7% | 21.6% | 57.6% |
| relay-32, among the last | 284 | 451 | 540 | 592 | 1223 | 0 | 16.3% | 18.5% | 32.2% |
| relay-13, among the last | 302 | 442 | 528 | 680 | 402 | 0 | 11.7% | 25.5% | 63.9% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (1) | 7.8 (7.8) | 7.7 (7.7) | 5.5 (5.5) | 0.0 (0.0) | 22.1 (22.1) | 842 (842) |
| relay (40) | 4.9 (8.8) | 5.9 (10.2) | 3.6 (25.5) | 0.0 (0.0) | 7.3 (63.9) | 292 (379) |
| viewers (1) | 601.7 (601.7) | 320.8 (320.8) | 60.0 (60.0) | 0.0 (0.0) | 6.9 (6.9) | 24595 (24595) |

The tail is still the gate, mostly on far links. With the viewers' hosts keeping up, the last relays are now the robbed ones.
A page turn waits 40 ms for its first piece, against 18 on one machine. That follows the encoder's stolen CPU, in 0.7.0 too: about 19 ms in the three runs in which it lost under 15%, and 37 to 54 in the four in which it lost more.

## 6ba4ca33, on real hosts

These are the better of [the release's runs](lecture-on-real-hosts.md#the-runs-of-the-release), with all their viewers. The lecture is seed 7332, on 71 hosts, and held all twelve checks. The campus is seed 7321, on 87, and failed six.

| half; 99%, ms | the lecture | its limit | over it | the campus | its limit | over it |
|---|---|---|---|---|---|---|
| a small frame is held | 57; 282 | 24; 80 | 2.4; 3.5 | 56; 348 | 22; 78 | 2.5; 4.5 |
| a page turn is held | 147; 361 | 80; 151 | 1.8; 2.4 | 116; 494 | 75; 135 | 1.5; 3.7 |
| first picture | 450; 1,063 | 141; 511 | 3.2; 2.1 | 414; 1,204 | 99; 375 | 4.2; 3.2 |
| a frame after a relay's death | | | | 309; 417 | 62; 217 | 5.0; 1.9 |

- **The relays wait.** The middle one works for 11% of a core in the lecture, and 26% in the campus.
- **The tail is the gate.** In the lecture it is on far links, as on one machine. In the campus a third of it is on near links, and the hosts are the likely cause: the last relays lost 21% to 54% of their CPU.
- **The campus's encoders were kept from a core twice as long as they ran.** Their row sums 100 processes.
- A failover's 309 ms are inside the campus's delay of 500, so nobody saw a gap over 95 ms.

[What stands in the way](lecture-on-real-hosts.md#what-stands-in-the-way) is with the runs.

### The lecture

| 6619181 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 12 | 14 | 22 | 37 |  |  |  |  | 12 | 22 | 12 |
| at the relay | 13 | 17 | 24 | 40 |  |  |  |  | 1 | 3 | 2 |
| gate open | 18 | 74 | 210 | 669 | 13 | 17 | 24 | 40 | 0 | 197 | 241 |
| first piece sent | 28 | 76 | 212 | 670 | 13 | 17 | 24 | 40 | 3 | 45 | 3 |
| last piece sent | 32 | 88 | 222 | 677 | 13 | 17 | 24 | 40 | 0 | 82 | 12 |
| **held** | 57 | 121 | 282 | 818 | 24 | 43 | 80 | 110 | 20 | 77 | 71 |
| shown | 239 | 243 | 429 | 847 | 24 | 43 | 80 | 110 | 183 | 233 |  |
| held, for 34031 more in a fault | 47 | 159 | 589 | 2034 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 76% of them were on far links.

| 15042 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 53 | 62 | 62 | 62 |  |  |  |  | 53 | 62 | 53 |
| at the relay | 55 | 63 | 65 | 65 |  |  |  |  | 1 | 3 | 2 |
| gate open | 55 | 66 | 165 | 410 | 55 | 63 | 65 | 65 | 0 | 107 | 82 |
| first piece sent | 70 | 90 | 165 | 410 | 55 | 63 | 65 | 65 | 15 | 44 | 19 |
| last piece sent | 107 | 207 | 334 | 529 | 55 | 63 | 65 | 65 | 29 | 217 | 238 |
| **held** | 147 | 231 | 361 | 540 | 80 | 108 | 151 | 183 | 29 | 95 | 24 |
| shown | 240 | 310 | 474 | 754 | 80 | 108 | 151 | 183 | 98 | 202 |  |
| held, for 79 more in a fault | 148 | 554 | 868 | 868 |  |  |  |  | | | |

The slowest 1% spent longest before "last piece sent", and 30% of them were on campus links.

| 3000 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 118 | 266 | 522 | 719 | 36 | 111 | 256 | 280 | 118 | 522 | 544 |
| key begun | 103 | 261 | 543 | 975 | 27 | 83 | 192 | 210 | 0 | 310 | 59 |
| key held | 403 | 637 | 947 | 1404 | 141 | 338 | 511 | 602 | 270 | 518 | 436 |
| **first picture** | 450 | 708 | 1063 | 1550 | 141 | 338 | 511 | 602 | 41 | 156 | 137 |
| member | 770 | 1341 | 2429 | 4030 | 153 | 356 | 564 | 671 | 313 | 1622 |  |

The slowest 1% spent longest before "seated", and 75% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 40 relays | 229 | 374 | 484 | 818 | | | | | |
| relay-20, the middle one | 240 | 367 | 462 | 595 | 1407 | 0 | 8.1% | 0.4% | 1.4% |
| relay-36, among the last | 282 | 447 | 538 | 631 | 839 | 0 | 13.1% | 11.4% | 43.7% |
| relay-14, among the last | 295 | 445 | 532 | 603 | 1979 | 0 | 11.9% | 1.3% | 6.3% |
| relay-3, among the last | 287 | 437 | 610 | 818 | 2445 | 0 | 16.0% | 6.9% | 26.8% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (1) | 7.8 (7.8) | 6.0 (6.0) | 0.4 (0.4) | 0.0 (0.0) | 2.6 (2.6) | 1201 (1201) |
| relay (40) | 4.8 (7.5) | 5.9 (11.3) | 1.2 (21.5) | 0.0 (0.0) | 5.6 (54.6) | 291 (348) |
| viewers (1) | 688.2 (688.2) | 370.7 (370.7) | 88.4 (88.4) | 0.0 (0.0) | 9.8 (9.8) | 22793 (22793) |

### The campus

| 20106752 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 9 | 12 | 20 | 62 |  |  |  |  | 9 | 20 | 10 |
| at the relay | 11 | 14 | 21 | 65 |  |  |  |  | 2 | 3 | 2 |
| gate open | 13 | 74 | 257 | 3008 | 11 | 14 | 21 | 65 | 0 | 245 | 347 |
| first piece sent | 29 | 76 | 265 | 3084 | 11 | 14 | 21 | 65 | 3 | 43 | 19 |
| last piece sent | 34 | 88 | 278 | 3090 | 11 | 14 | 21 | 65 | 0 | 83 | 22 |
| **held** | 56 | 122 | 348 | 3187 | 22 | 41 | 78 | 143 | 19 | 85 | 86 |
| shown | 499 | 502 | 551 | 3066 | 22 | 41 | 78 | 143 | 443 | 481 |  |
| held, for 251684 more in a fault | 57 | 144 | 450 | 2036 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 33% of them were on campus links.

| 39296 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 53 | 60 | 62 | 63 |  |  |  |  | 53 | 62 | 53 |
| at the relay | 55 | 63 | 65 | 66 |  |  |  |  | 2 | 3 | 2 |
| gate open | 56 | 64 | 216 | 2422 | 55 | 63 | 65 | 66 | 0 | 160 | 309 |
| first piece sent | 67 | 100 | 228 | 2426 | 55 | 63 | 65 | 66 | 9 | 79 | 30 |
| last piece sent | 87 | 173 | 442 | 2486 | 55 | 63 | 65 | 66 | 17 | 247 | 302 |
| **held** | 116 | 205 | 494 | 2648 | 75 | 95 | 135 | 156 | 23 | 100 | 91 |
| shown | 499 | 502 | 627 | 2657 | 75 | 95 | 135 | 156 | 382 | 431 |  |
| held, for 1225 more in a fault | 117 | 189 | 720 | 1369 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 41% of them were on campus links.

| 9942 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 186 | 432 | 716 | 2403 | 37 | 110 | 253 | 278 | 186 | 716 | 808 |
| key begun | 172 | 433 | 786 | 2321 | 28 | 83 | 190 | 209 | 0 | 371 | 149 |
| key held | 365 | 674 | 1069 | 2845 | 99 | 216 | 375 | 461 | 167 | 359 | 337 |
| **first picture** | 414 | 755 | 1204 | 2845 | 99 | 216 | 375 | 461 | 41 | 177 | 168 |
| member | 718 | 1335 | 2503 | 10396 | 109 | 234 | 437 | 529 | 274 | 1493 |  |
| first picture, for 58 more in a fault | 404 | 798 | 1376 | 1376 |  |  |  |  | | | |

The slowest 1% spent longest before "seated", and 41% of them were on far links.

| 130 failovers, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| another relay sends | 287 | 322 | 338 | 371 | 51 | 86 | 156 | 159 | 287 | 338 | 355 |
| **a frame held** | 309 | 369 | 417 | 438 | 62 | 113 | 217 | 223 | 23 | 95 | 73 |
| key begun | 2208 | 2298 | 2421 | 2460 | 51 | 86 | 156 | 159 | 1884 | 2023 |  |
| key held | 2695 | 3404 | 3793 | 3850 | 119 | 212 | 313 | 328 | 472 | 1440 |  |
| member again | 2777 | 3539 | 3875 | 3937 | 129 | 225 | 376 | 389 | 59 | 3207 |  |

The slowest 1% spent longest before "another relay sends", and 100% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 39 relays | 141 | 386 | 707 | 3187 | | | | | |
| relay-5, the middle one | 115 | 377 | 684 | 1261 | 5122 | 0 | 27.9% | 7.7% | 13.2% |
| relay-3, among the last | 236 | 514 | 779 | 2268 | 3841 | 0 | 37.1% | 25.1% | 53.5% |
| relay-16, among the last | 190 | 470 | 802 | 3080 | 4358 | 0 | 30.8% | 12.1% | 21.0% |
| relay-34, among the last | 170 | 469 | 753 | 2472 | 1956 | 0 | 29.7% | 18.0% | 43.0% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (2) | 157.6 (157.6) | 275.8 (275.8) | 938.9 (938.9) | 0.0 (0.0) | 40.8 (40.8) | 41159 (41159) |
| relay (39) | 15.3 (21.2) | 10.5 (19.5) | 5.8 (27.5) | 0.0 (0.0) | 2.7 (59.4) | 503 (563) |
| viewers (1) | 923.4 (923.4) | 566.0 (566.0) | 594.8 (594.8) | 0.0 (0.0) | 10.3 (10.3) | 60377 (60377) |

## 0.8.0 (6ba4ca33), on one machine

One run of `trial`, seed 9651, on an idle VM of 32 vCPUs (AMD EPYC), with 3,000 viewers and 40 relays on loopback, and records on disk. It held all twelve checks. The limits are counted as for 0.7.0.

| | seed 9651 | the limit | over the limit | 0.7.0 over it, on another machine |
|---|---|---|---|---|
| a small frame is held, ms: half; 99% | 58; 247 | 25; 81 | 2.3; 3.0 | 2.3; 3.0 |
| a page turn is held | 140; 238 | 86; 159 | 1.6; 1.5 | 1.5 |
| first picture | 396; 999 | 143; 507 | 2.8; 2.0 | 2.8; 2.0 |
| worst gap, ms; freezes | 140; 0 | 67 | 2.1 | 2.4 to 3.0 |
| relay CPU for a viewer's second, ms | 1.04 | 0.23 | 4.5 | about 4 |
| bytes over a loss-free chain | 1.70 | about 1.1 | 1.5 | 1.5 |

| 6624511 frames under 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 12 | 14 | 22 | 39 |  |  |  |  | 12 | 22 | 12 |
| at the relay | 13 | 17 | 24 | 42 |  |  |  |  | 1 | 3 | 2 |
| gate open | 16 | 59 | 176 | 443 | 13 | 17 | 24 | 42 | 0 | 163 | 207 |
| first piece sent | 31 | 64 | 178 | 443 | 13 | 17 | 24 | 42 | 5 | 49 | 1 |
| last piece sent | 35 | 72 | 190 | 447 | 13 | 17 | 24 | 42 | 0 | 74 | 11 |
| **held** | 58 | 101 | 247 | 519 | 25 | 43 | 81 | 113 | 17 | 72 | 67 |
| shown | 241 | 244 | 405 | 519 | 25 | 43 | 81 | 113 | 185 | 227 |  |
| held, for 33922 more in a fault | 54 | 136 | 597 | 2072 |  |  |  |  | | | |

The slowest 1% spent longest before "gate open", and 91% of them were on far links.

| 14749 frames from 40 kB, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| made | 57 | 64 | 64 | 64 |  |  |  |  | 57 | 64 | 57 |
| at the relay | 60 | 67 | 67 | 67 |  |  |  |  | 1 | 3 | 2 |
| gate open | 62 | 67 | 103 | 223 | 60 | 67 | 67 | 67 | 0 | 50 | 39 |
| first piece sent | 82 | 90 | 105 | 223 | 60 | 67 | 67 | 67 | 21 | 29 | 14 |
| last piece sent | 110 | 150 | 204 | 362 | 60 | 67 | 67 | 67 | 24 | 118 | 101 |
| **held** | 140 | 178 | 238 | 368 | 86 | 116 | 159 | 190 | 27 | 89 | 50 |
| shown | 241 | 253 | 409 | 466 | 86 | 116 | 159 | 190 | 103 | 183 |  |
| held, for 77 more in a fault | 134 | 182 | 434 | 434 |  |  |  |  | | | |

The slowest 1% spent longest before "last piece sent", and 51% of them were on far links.

| 3000 joins, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | 99% | mean in the slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| seated | 100 | 226 | 484 | 669 | 36 | 109 | 256 | 280 | 100 | 484 | 557 |
| key begun | 85 | 204 | 457 | 689 | 27 | 82 | 192 | 210 | 0 | 34 | 19 |
| key held | 361 | 574 | 867 | 1114 | 143 | 334 | 507 | 626 | 259 | 478 | 384 |
| **first picture** | 396 | 643 | 999 | 1259 | 143 | 334 | 507 | 626 | 36 | 146 | 133 |
| member | 692 | 1176 | 2224 | 3290 | 155 | 349 | 559 | 693 | 281 | 1335 |  |

The slowest 1% spent longest before "seated", and 87% of them were on far links.

| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | busy | kept from a core | stolen |
|---|---|---|---|---|---|---|---|---|---|
| all 40 relays | 200 | 326 | 409 | 519 | | | | | |
| relay-38, the middle one | 211 | 314 | 382 | 443 | 1354 | 0 | 5.0% | 1.5% | 0.0% |
| relay-26, among the last | 247 | 379 | 438 | 515 | 1703 | 0 | 6.2% | 1.8% | 0.0% |
| relay-25, among the last | 242 | 373 | 436 | 507 | 1576 | 0 | 5.6% | 1.6% | 0.0% |
| relay-5, among the last | 237 | 372 | 451 | 517 | 2005 | 0 | 6.7% | 1.6% | 0.0% |

| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | its machine's stolen | wake-ups a second |
|---|---|---|---|---|---|---|
| encoder (1) | 6.7 (6.7) | 5.1 (5.1) | 5.8 (5.8) | 0.0 (0.0) | 0.0 (0.0) | 1040 (1040) |
| relay (40) | 3.1 (4.6) | 2.7 (4.6) | 1.6 (1.9) | 0.0 (0.0) | 0.0 (0.0) | 272 (309) |
| viewers (1) | 421.5 (421.5) | 162.6 (162.6) | 61.9 (61.9) | 0.0 (0.0) | 0.0 (0.0) | 20591 (20591) |

### What stands in the way

**The lecture is where 0.7.0 left it.** Its relays wait for 94% of the time, and the last of them are no busier than 7%.

- **The tail is the gate, on far links.** The slowest 1% of small frames wait 207 ms for their viewer to confirm an earlier one. That is a round trip and a repair, and no faster relay shortens it.
- **A typical frame's 33 ms over its limit** are mostly before its first piece leaves, as it waits for its partner in a batch. Sending it alone would double the sends, and the playout delay hides the wait.
- **A join is mostly its key,** which takes 259 ms at the median.
- **The relays' CPU is the number of packets and wake-ups.** A viewer's second takes [31 sends where 15 would do, and 51 reads](relay-sends.md#the-counts), 23 of them the browser's own ACKs. Half of the profile is the kernel, and no function of ours has 3%.
  Batches on every link and longer rounds each gave about 0.8, and [each hurt weak or shared links](relay-sends.md#not-built).
