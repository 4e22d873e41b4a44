# The baseline

The baseline is commit 3a5ce1dd6301ce114ed7f21cdd228f7234f21f03: the first with the whole lecture on real processes, a real browser, the
transport's tests and the first docs. The simulator came before it, so it already had join keys, parity by link and the frame in hand. That is why 0.2.0 and 0.3.0
gained little on `lecture.json`; `docs/performance.md` at commit ee2a1f2 has it beside 0.2.0, on an idle machine, three seeds each.

What it lacked showed on other scenarios: a rate that was slow to return after a dip and unfair on a shared radio, join keys that overran a thin
encoder link, and a tree that hung a whole site under one relay.

## 0.4.0 against the baseline and 0.3.0

These are runs of `holdfast trial scenarios/lecture.json` on an idle VM with 32 vCPUs of AMD EPYC. The baseline and ea298a6 alternated on seeds 231 to 233, which nobody had used, and ea298a6's checker judged both.
The baseline's swarm had the fault that is described below, and we switched it off in the same way. All twelve checks held in each run, and the ratios are of the medians.
0.3.0 was not run again: its figures are those of the next table, from other seeds on another such VM.

| figure | baseline | ea298a6 | over the baseline | over 0.3.0 | target |
|---|---|---|---|---|---|
| worst net gap, ms | 235, 247, 235 | 148, 155, 149 | 0.63 | 0.64 | 130, missed |
| net gap p99.9, ms | 132, 132, 132 | 56, 55, 55 | 0.42 | 0.42 | |
| viewers with a raw gap over 150 ms | 2,151, 2,080, 2,328 | 0, 1, 0 | 0 | 0 | |
| freezes | 27, 26, 43 | 0, 0, 0 | 0 | 0 | 0, met |
| uneven share, % | 4.89, 4.72, 4.80 | 0.65, 0.61, 0.61 | 0.13 | 0.10 | half of 0.3.0's, met |
| delay p50, ms | 79, 77, 77 | 240, 240, 240 | 3.11 | 3.21 | 250, met |
| delay p99, ms | 327, 339, 338 | 410, 427, 418 | 1.23 | 1.66 | 420, missed in one run |
| age p99, ms | 356, 370, 373 | 430, 446, 439 | 1.19 | 1.58 | 440, missed in one run |
| first picture p99, ms | 841, 872, 902 | 977, 1,030, 1,037 | 1.18 | 1.13 | 1,000, missed in two runs |
| lowest fps | 29.0, 29.1, 28.8 | 29.7, 29.6, 29.7 | 1.02 | 1.01 | 29.5, met |
| bytes | 1.679, 1.680, 1.688 | 1.687, 1.688, 1.684 | 1.00 | 1.02 | 1.70, met |
| GB between servers | not recorded | 2.537, 2.530, 2.564 | | | 2.5, missed |
| relay CPU, s | 404, 391, 382 | 413, 400, 422 | 1.05 | 0.91 | |

The swarm was 28 to 58 ms late at worst. In the baseline's first run the host kept the CPUs waiting for 43 s, against at most 5 s in the others. Each of ea298a6's worst gaps came within four frames of a slide flip,
two on weak Wi-Fi and one on a far link. Their records were not kept, so only [such gaps in `sim`](playout-budget.md#where-the-worst-gaps-come-from) are traced.

Three trials of ee62b14 then ran on another such VM, and all twelve checks held in each.

| scenario | seed | worst raw gap, ms | freezes | delay p99, ms | first picture p99, ms | the swarm's worst lateness, ms |
|---|---|---|---|---|---|---|
| `rough-day` | 234 | 231 | 293 | 416 | 1,001 | 170 |
| `quarrybend` | 235 | 185 | 1 | 414 | 1,065 | 28 |
| `rough-day` | 236 | 118 | 0 | 409 | 1,027 | 32 |

On seed 234 the three longest gaps began at 18.3 s, before any fault, and the swarm was at its latest at 18.5 s. On seed 235 they were 185, 168 and 157 ms, each within a second of the start of a fault.

Two trials of the lecture ran last, at dfe21f5 on a third such VM, with nothing beside them. All twelve checks held in both.

| seed | worst net gap, ms | freezes | delay p50, p99, ms | age p99, ms | first picture p99, ms | bytes | GB between servers | the swarm's worst lateness, ms |
|---|---|---|---|---|---|---|---|---|
| 241 | 216 | 125 | 240, 416 | 435 | 999 | 1.685 | 2.55 | 147, at 18.6 s |
| 242 | 145 | 0 | 240, 420 | 439 | 1,043 | 1.685 | 2.55 | 66, at 18.3 s |

The swarm was at its latest just after 18 s in both, as on seed 234. That is when a slide flips at the end of the first wave of joins. We did not find out why it stalls there, and on seed 241 the three longest gaps fall in that stall.
On seed 242 we traced the two longest raw gaps, of 135 and 134 ms. Both viewers had just joined, and were replaying the spine with one frame in hand. The first waited 126 ms for its next inner frame, as the flip went out.
The second was far, and its next frame came 193 ms after the one before. So on real processes too, a joiner's thin reserve sets the worst gap.

### Before the last pass over the picture's path

These are runs of `holdfast trial scenarios/lecture.json` on an idle VM with 32 vCPUs of AMD EPYC. 0.3.0 (b9402d4) and efd09fd alternated on seeds 221 to 223, which nobody had used, and efd09fd's checker judged both.
They are all the runs that we made. All twelve checks held in each, and the ratios are of the medians.

0.3.0's swarm had [a fault in the order of packets](gaps-on-real-processes.md#the-cause-was-the-swarm), which lengthened far viewers' gaps. We switched it off by making the branch on `fate_is_known` in
`src/swarm/webtransport_connection.cpp` never run. The baseline was not run beside them. Its figures here are from seeds 91 to 93 on another such VM, and were made with the faulty swarm, so the ratios to it may flatter 0.4.0.

| figure | baseline | 0.3.0 | efd09fd | over the baseline | over 0.3.0 | target |
|---|---|---|---|---|---|---|
| worst net gap, ms | 325, 261, 235 | 238, 234, 233 | 147, 193, 129 | 0.56 | 0.63 | 130, missed in two runs |
| worst raw gap, ms | | 238, 234, 233 | 147, 193, 129 | | 0.63 | |
| net gap p99.9, ms | | 130, 130, 116 | 51, 51, 51 | | 0.39 | |
| viewers with a raw gap over 150 ms | | 707, 798, 109 | 0, 1, 0 | | 0 | |
| freezes | 41, 29, 22 | 48, 49, 7 | 0, 0, 0 | 0 | 0 | 0, met |
| uneven share, % | | 6.36, 6.42, 6.55 | 0.50, 0.50, 0.47 | | 0.08 | half of 0.3.0's, met |
| delay p50, ms | 78, 76, 77 | 77, 75, 73 | 240, 240, 240 | 3.12 | 3.21 | 250, met |
| delay p99, ms | 326, 337, 337 | 270, 247, 251 | 427, 414, 427 | 1.27 | 1.70 | 420, missed in two runs |
| age p99, ms | | 301, 273, 278 | 446, 434, 446 | | 1.61 | 440, missed in two runs |
| first picture p99, ms | 832, 863, 871 | 909, 876, 923 | 999, 996, 991 | 1.15 | 1.10 | 1,000, met with no margin |
| lowest fps | 28.9, 29.0, 28.9 | 29.3, 29.5, 29.4 | 29.8, 29.7, 29.7 | 1.03 | 1.01 | 29.5, met |
| bytes | 1.68, 1.68, 1.69 | 1.661, 1.662, 1.664 | 1.686, 1.685, 1.688 | 1.00 | 1.01 | 1.70, met |
| GB between servers | | not recorded | 2.558, 2.530, 2.536 | | | 2.5, missed |
| relay CPU, s | 413, 362, 386 | 467, 447, 456 | 425, 432, 417 | 1.10 | 0.93 | |

We kept the two longest gaps of each run, and three of efd09fd's six were over 130 ms. On seed 221 a viewer on weak Wi-Fi had 147 ms at 48 s, long after it had joined. On seed 222 one had 193 ms at 12 s, and a far viewer had 142 ms at 76 s. Those two fell
in or just after a wave of joins, between frames that are four captures apart, so we think that they are [a joiner's first seconds](gaps-on-real-processes.md#what-is-left). We traced none of the three.
The far viewers, who are 3% of the class, set the delay and the age at p99. No other class had a delay p99 over 311 ms.

The swarm was 26 to 39 ms late at worst in each run. In 0.3.0's first run the host kept the VM's CPUs waiting for 55 s in all, against under 3 s in the other five.

### The rough days, and the shortest delay

These six trials of efd09fd ran in this order on a second such VM, and all twelve checks held in each. 0.3.0 was not run beside them. This VM's host was busier, so the table says how long it kept the CPUs waiting.

| scenario | seed | worst raw gap, ms | freezes | uneven, % | delay p50, p99, ms | first picture p99, ms | lowest fps | the swarm's worst lateness, ms | CPUs kept waiting, s |
|---|---|---|---|---|---|---|---|---|---|
| `lecture`, `playout_ms` 64 | 221 | 420 | 2,008 | 5.19 | 81, 421 | 1,011 | 29.6 | 215 | 64 |
| `quarrybend` | 224 | 189 | 1 | 0.55 | 240, 422 | 1,149 | 29.7 | 85 | 38 |
| `lecture`, `playout_ms` 64 | 222 | 318 | 247 | 4.89 | 80, 405 | 1,002 | 29.4 | 73 | 26 |
| `rough-day` | 225 | 139 | 0 | 0.40 | 240, 403 | 982 | 29.8 | 42 | 19 |
| `lecture`, `playout_ms` 64 | 223 | 215 | 21 | 4.66 | 78, 422 | 996 | 29.6 | 27 | 7 |
| `quarrybend` | 226 | 132 | 0 | 0.44 | 240, 408 | 1,088 | 29.7 | 29 | 5 |

The rough days meet their targets of 150 ms and no freeze in two runs of three. On seed 224 two viewers on weak Wi-Fi had 189 and 158 ms. Neither gap was at the swarm's worst moment, and we did not trace them.
No failover took over 97 ms, and nobody was refused. [Earlier pairs with 0.3.0](gaps-on-real-processes.md#against-030) had 151 and 169 ms at 4f30f52.

With `playout_ms` 64 the target was 0.3.0's median delay and no worse a gap, and it is missed. The median is 4 to 5 ms above 0.3.0's on the same seeds, and the worst gap is longer on two seeds of three.
On those two it came at 30 s, just when the swarm was at its latest. So the rig may be the cause, but we have no quiet run of those seeds to show it.

### What the manual's tables measured

| in `docs/performance.md` | commit |
|---|---|
| all figures from `trial` | 8f9d3cd9, and e217a50f for 0.5.0 |
| the tables from `sim` | a few commits from 8f9d3cd9 |

[Beside WebRTC](webrtc.md) has the figures of 4dceb5b.

### Trials that the manual no longer gives

| scenario | commit | seed | worst raw gap, ms | viewers over 150 ms | freezes | checks that failed |
|---|---|---|---|---|---|---|
| `rough-day`, whose swarm stood still for 170 ms | ee62b14 | 234 | 231 | 24.43% | 293 | none |
| `rough-day` | ee62b14 | 236 | 118 | 0.00% | 0 | none |
| `quarrybend` | ee62b14 | 235 | 185 | 0.10% | 1 | none |
| `rough-tree`, which overloads one machine | [not recorded](gaps-on-real-processes.md#what-is-left) | 206 | 315 | 3.93% | 30 | 7 |

With `playout_ms = 64`, three trials of the lecture at efd09fd had a median delay of 78 to 81 ms, worst gaps of 420, 318 and 215 ms, and 2,008, 247 and 21 freezes. In the first two the swarm ran up to 215 and 73 ms late.

These are `bench/overload/overload.py --seconds 60` with 0.5.0. Each ran three times, with all five side by side on one VM of 32 vCPUs. The frame rate is the median viewer's from 40 s on.

| what happens | flags | admitted | frames a second | failures of check 8 |
|---|---|---|---|---|
| Three times too many viewers ask for seats. | `--viewers 2100 --steady 4 4` | 365, 422, 355 | 17.5, 15, 26.6 | 365, 422, 0 |
| The content gets four times heavier. | `--viewers 1500 --steady 1 4 --relay-flag=--max-viewers=1500` | 382, 371, 449 | 15.4, 25.2, 16.7 | 11, 11, 12 |
| A busy process shares the relay's core, and there is a second relay. | `--viewers 700 --steady 1 4 --neighbours 1 --relays 2` | 700, 700, 700 | 8.2, 27.1, 8.9 | 361, 336, 392 |
| A busy process shares the core, and no other relay has room. | `--viewers 1500 --steady 1 3 --neighbours 1` | 377, 392, 432 | 8.5, 10.7, 8.1 | 377, 306, 432 |
| The lecture fills a relay at a low cap. | `--viewers 1600 --max-mbps 3.2` | 735, 846, 836 | 25.8, 24.3, 30 | 0, 0, 0 |

The last run of the third case also failed checks 4 and 6, eight times each.

## What the fixes of 0.5.0 cost the lecture

0.4.0 (6d3ae10) and 19cadce ran `holdfast trial scenarios/lecture.json` in turn, on seeds 311 to 313 and an idle VM with 32 vCPUs of AMD EPYC. Each was judged by its own checker, and all six runs held the twelve checks.

| figure | 0.4.0 | 0.5.0 |
|---|---|---|
| worst gap, ms | 175, 172, 135 | 118, 131, 178 |
| freezes | 0, 0, 0 | 0, 0, 0 |
| delay p99, ms | 416, 417, 422 | 415, 417, 421 |
| first picture p99, ms | 994, 1,024, 1,034 | 992, 1,000, 1,015 |
| lowest fps | 29.7, 29.4, 29.7 | 29.8, 29.4, 29.6 |
| bytes | 1.686, 1.686, 1.686 | 1.686, 1.686, 1.686 |
| GB between servers | 2.57, 2.54, 2.52 | 2.59, 2.54, 2.53 |
| relay CPU, s | 420, 417, 403 | 423, 427, 413 |

The relays take 1% to 2% more CPU. The ranges of the worst gap overlap, so we claim no gain.

### Earlier runs of the lecture

This table is of ea298a6, just before 0.4.0. The runs of 0.5.0 below it are of df663d6. Six more, of 83e4f6d and 49d4c1f on seed 301, held every check with no freeze, and had worst gaps of 138 to 143 ms.

| figure | target | seed 231 | seed 232 | seed 233 |
|---|---|---|---|---|
| checks that hold | 12 | 12 | 12 | 12 |
| worst gap, ms | 130 | 148 | 155 | 149 |
| freezes | 0 | 0 | 0 | 0 |
| uneven | 3.2% | 0.7% | 0.6% | 0.6% |
| delay p50, ms | 250 | 240 | 240 | 240 |
| delay p99, ms | 420 | 410 | 427 | 418 |
| age p99, ms | 440 | 430 | 446 | 439 |
| first picture p99, ms | 1,000 | 977 | 1,030 | 1,037 |
| lowest frame rate of any viewer | 29.5 | 29.7 | 29.6 | 29.7 |
| bytes | 1.70 | 1.69 | 1.69 | 1.68 |
| GB sent between servers | 2.5 | 2.54 | 2.53 | 2.56 |
| CPU seconds of all relays | | 413 | 400 | 422 |

In each run, 99.9% of the gaps were about 56 ms or less. One viewer of the 9,000 had a gap over 150 ms, and the second longest raw gap of a run was 107 to 121 ms.

Two more runs, with seeds 241 and 242 on another such VM, held all twelve checks too. Their worst gaps were 216 and 145 ms, with 125 freezes and none. In the first, the simulated viewers ran 147 ms late at the moment of the worst gaps.
Three more, with seeds 88 to 90, also held all twelve. They had 502, 541 and 197 freezes, and worst gaps of 258, 291 and 227 ms. Each time the simulated viewers stood still near 18 s, at the first slide flip, where the swarm of 0.4.0 [had to grow its memory](bugs/k42-swarm-stands-still.md).

Three runs of 0.5.0, with seed 301 on a VM of 32 vCPUs whose host was busy, held all twelve checks with no freeze. Their worst gaps were 175, 141 and 140 ms, and the relays took 502, 481 and 434 CPU seconds.
The median delay was 240 ms, p99 was 419 to 424 ms, and the first picture's p99 was 1,018 to 1,051 ms.

## Earlier trials, with the faulty swarm

Every trial in this section was made with the faulty swarm, on both sides. They overstate the gaps and freezes of far viewers, and understate their frame rate.

These are runs of `holdfast trial scenarios/lecture.json` on an idle VM with 32 vCPUs of AMD EPYC. 0.3.0 (b9402d4) and 84ad04e alternated on seeds 204 to 206, and 84ad04e's checker judged both.
2f64c8c, which brought [the playout budget](playout-budget.md), had alternated with 0.3.0 on seeds 201 to 203. There 0.3.0 had worst gaps of 292, 222 and 327 ms, and 36, 17 and 12 freezes.
The baseline was not run again: its figures are from seeds 91 to 93 on another such VM. All checks held in every run, and the ratios are of the medians.

| figure | baseline | 0.3.0 | 2f64c8c | 84ad04e | over the baseline | over 0.3.0 |
|---|---|---|---|---|---|---|
| worst net gap, ms | 325, 261, 235 | 260, 225, 243 | 201, 134, 130 | 226, 230, 263 | 0.88 | 0.95 |
| freezes | 41, 29, 22 | 15, 12, 82 | 0, 0, 0 | 2, 1, 5 | 0.07 | 0.13 |
| uneven share, % |  | 6.45, 6.51, 6.4 | 0.57, 0.54, 0.55 | 0.66, 0.63, 0.69 |  | 0.10 |
| delay p50, ms | 78, 76, 77 | 75, 74, 76 | 240, 240, 240 | 240, 240, 240 | 3.12 | 3.20 |
| delay p99, ms | 326, 337, 337 | 271, 261, 270 | 420, 403, 417 | 421, 412, 418 | 1.24 | 1.55 |
| age p99, ms |  | 299, 289, 299 | 443, 427, 440 | 444, 434, 443 |  | 1.48 |
| first picture p99, ms | 832, 863, 871 | 943, 938, 950 | 1075, 1014, 1077 | 1083, 1079, 1098 | 1.25 | 1.15 |
| lowest fps | 28.9, 29.0, 28.9 | 29.1, 29.5, 29.5 | 29.1, 29.3, 29.2 | 26.6, 28.1, 26.7 | 0.92 | 0.91 |
| bytes | 1.68, 1.68, 1.69 | 1.668, 1.674, 1.666 | 1.699, 1.702, 1.703 | 1.691, 1.695, 1.691 | 1.01 | 1.01 |
| GB between servers |  |  | 2.495, 2.497, 2.49 | 2.547, 2.493, 2.536 |  |  |
| relay CPU, s | 413, 362, 386 | 455, 445, 450 | 425, 430, 430 | 403, 435, 416 | 1.08 | 0.92 |

0.3.0 does not record the bytes between servers. With `playout_ms` 64 and seed 206, 84ad04e had a median delay of 92 ms against 76, and a worst gap of 312 ms against 243, so that target is missed.

**Far viewers got worse between 2f64c8c and 84ad04e, and only on real processes.** Every other class kept 29.9 frames a second and gaps of at most 133 ms. Single far viewers were bad for seconds with no outage:
on seed 204, viewer 2931 had gaps of 209 and 217 ms at 34 and 36 s, each between frames that are two captures apart. In `sim` that class has 95 ms and 29.8 frames a second. We then ran `lecture-fifth.json` in `trial` with only its wired viewers and 90 far ones, on a busy machine.
That puts the loss at 84ad04e, where the feed began to move freely, and it is still there after 7b99c71. The cause turned out to be [the swarm's fault](gaps-on-real-processes.md#the-cause-was-the-swarm).

| commit | seeds | far viewers' worst gap, ms | freezes | lowest fps |
|---|---|---|---|---|
| 63a962b | 207, 208 | 176, 154 | 0, 0 | 29.3, 29.1 |
| 47a8023 | 207, 208 | 149, 168 | 0, 0 | 29.4, 29.4 |
| 84ad04e | 207 | 232 | 1 | 27.7 |
| 4609117 | 207, 208 | 343, 195 | 7, 1 | 26.1, 27.6 |

## Every simulated scenario, at 84ad04e

`bench/simulated/figures.py --before` prints these. They are for 84ad04e, with 0.3.0 in brackets, and each cell is the worst of its table's seeds. 0.3.0 cannot seat `quarrybend`, and fails check 4 on `rough-tree` with seed 201.

These got worse in gaps, freezes or frame rate. We traced none of them.

- On covered links, the worst gap grew on `dips` (421 ms against 375), `heavy-content` (392 against 367) and, under check 5, `faults` (467 against 307). At 4dceb5b, on two of the three seeds, the first two had 340 and 273.
- Outside the promises, `crowded-radio`, the geostationary link and the thinnest link have longer gaps, and the first two have more freezes. WebSocket at 100 ms has more freezes at 4% loss and a lower frame rate at 8%.
  The starved radio shows 12.5 frames a second against 12.8.

| viewers | worst gap, ms | freezes | uneven | delay p50, ms | age p99, ms | lowest fps | bytes | first picture p99, ms |
|---|---|---|---|---|---|---|---|---|
| wired | 53 (152) | 0 (0) | 0.0% (1.0%) | 241 (29) | 275 (73) | 30.0 (30.0) | 1.59 (1.38) | 557 (547) |
| campus | 120 (190) | 0 (1) | 0.0% (3.6%) | 239 (47) | 274 (135) | 30.0 (30.0) | 1.62 (1.47) | 572 (540) |
| campus_weak | 99 (216) | 0 (3) | 0.2% (10.1%) | 238 (118) | 276 (235) | 29.9 (29.6) | 1.87 (1.90) | 1,069 (964) |
| home | 95 (203) | 0 (1) | 0.1% (7.6%) | 240 (93) | 274 (193) | 30.0 (29.8) | 1.66 (1.66) | 757 (685) |
| home_weak | 95 (199) | 0 (0) | 0.3% (11.7%) | 240 (149) | 332 (291) | 29.9 (29.5) | 1.95 (1.96) | 1,796 (1,251) |
| far | 95 (221) | 0 (2) | 1.3% (16.0%) | 361 (218) | 1,348 (989) | 29.8 (29.6) | 2.23 (3.18) | 2,635 (2,135) |
| all | 120 (221) | 0 (6) | 0.1% (6.1%) | 240 (65) | 420 (263) | 29.8 (29.5) | 1.69 (1.64) | 1,114 (982) |

| scenario | worst raw gap, ms | viewers with a raw gap over 150 ms | freezes | age p99, ms | lowest fps | bytes |
|---|---|---|---|---|---|---|
| `rough-day` | 211 (311) | 0.07% (55.03%) | 1 (23) | 410 (257) | 29.7 (29.4) | 1.64 (1.61) |
| `rough-tree` | 109 (348) | 0.00% (35.17%) | 0 (4) | 416 (265) | 29.8 (29.5) | 1.69 (1.64) |
| `quarrybend` | 149 | 0.00% | 0 | 414 | 29.7 | 1.64 |
| `cases/sick-relay` | 95 (170) | 0.00% (5.00%) | 0 (0) | 449 (286) | 29.9 (29.7) | 1.69 (1.65) |

| scenario | worst gap under check 5, ms | gap at a relay's death p50, ms | gap at a relay's death p99, ms | worst raw gap, ms | freezes |
|---|---|---|---|---|---|
| `faults` | 467 (307) | 35 (110) | 95 (1,597) | 875 (1,678) | 3,040 (5,129) |
| `full-house` | 163 (201) | 16,302 (16,876) | 18,965 (19,524) | 18,965 (19,524) | 60 (64) |
| `long-lecture` | 168 (199) | - (-) | - (-) | 168 (199) | 4 (14) |

| scenario | viewers | worst gap, ms | freezes | delay p50, ms | age p99, ms | lowest fps |
|---|---|---|---|---|---|---|
| `shared-radios` | 32 viewers on 250 Mbit/s, with scans | 95 (255) | 0 (48) | 239 (98) | 274 (223) | 30.0 (30.1) |
| `shared-radios` | 32 on 130 Mbit/s | 95 (360) | 0 (101) | 238 (123) | 331 (348) | 30.0 (29.7) |
| `shared-radios` | *32 on 50 Mbit/s* | 994 (1,061) | 159 (187) | 420 (354) | 1,634 (1,024) | 12.5 (12.8) |
| `shared-lecture` | 30 on 100 Mbit/s | 349 (376) | 1 (88) | 236 (150) | 402 (394) | 29.2 (28.6) |
| `cases/crowded-radio` | *30 on 100 Mbit/s, in a film that needs 180* | 857 (699) | 237 (144) | 508 (351) | 2,085 (1,585) | 6.3 (5.7) |
| `thin-links` | a policer at 8-15 Mbit/s | 95 (175) | 0 (0) | 240 (171) | 389 (342) | 29.5 (29.5) |
| `thin-links` | 5-8 Mbit/s | 95 (260) | 0 (12) | 236 (151) | 1,298 (750) | 29.9 (29.9) |
| `thin-links` | *1-2 Mbit/s* | 1,076 (1,250) | 64 (80) | 511 (403) | 7,897 (8,069) | 4.5 (4.1) |
| `thin-links` | *0.15-0.3 Mbit/s* | 38,135 (32,525) | 1 (1) | 40,763 (38,732) | 65,077 (65,077) | 0.2 (0.1) |
| `bufferbloat` | a queue of 2 s | 413 (452) | 4 (8) | 239 (118) | 613 (454) | 29.8 (29.8) |
| `bufferbloat` | mobile, with holds of up to 500 ms | 160 (205) | 0 (1) | 270 (218) | 909 (976) | 29.8 (29.5) |
| `dips` | the lecture's links, dipping to 0.3-5 Mbit/s or bloating | 421 (375) | 40 (77) | 241 (218) | 1,862 (1,853) | 29.2 (29.0) |
| `satellite` | 170-240 ms, up to 6% loss | 195 (315) | 0 (3) | 812 (369) | 1,243 (1,208) | 29.0 (28.2) |
| `satellite` | *geostationary* | 887 (843) | 8 (0) | 9,224 (10,191) | 22,905 (22,446) | 1.6 (1.5) |
| `lossy-encoder` | the encoder 50 ms away, at 3% loss | 131 (191) | 0 (0) | 265 (139) | 504 (434) | 29.7 (29.4) |
| `heavy-content` | fast scrolling, film, several flips a second | 392 (367) | 9 (101) | 240 (152) | 514 (514) | 29.5 (28.4) |

| viewers | worst gap, ms | mean fps | delay p50, ms | bytes |
|---|---|---|---|---|
| the others, without the far viewer | 95 (144) | 30.1 (30.1) | 240 (103) | 2.73 (2.73) |
| the others, with it | 95 (131) | 30.1 (30.1) | 240 (103) | 2.73 (2.73) |
| *the far viewer* | 144 (219) | 29.0 (28.9) | 631 (556) | 2.83 (2.80) |

| viewers | worst gap, ms | freezes | delay p50, ms | lowest fps | first picture p99, ms |
|---|---|---|---|---|---|
| 20 ms, 0.5% | 79 (184) | 0 (1) | 346 (63) | 30.0 (30.0) | 876 (858) |
| 20 ms, 1% | 95 (168) | 0 (0) | 346 (87) | 30.0 (29.9) | 1,029 (994) |
| 20 ms, 2% | 95 (148) | 0 (0) | 345 (106) | 30.0 (29.9) | 1,005 (1,012) |
| 20 ms, 4% | 95 (151) | 0 (0) | 345 (140) | 30.0 (29.8) | 1,737 (1,719) |
| 20 ms, 8% | 168 (250) | 0 (0) | 344 (191) | 30.0 (29.6) | 1,357 (1,204) |
| 100 ms, 0.5% | 184 (302) | 0 (0) | 513 (335) | 29.9 (29.0) | 1,979 (1,962) |
| 100 ms, 1% | 137 (302) | 0 (0) | 514 (396) | 29.5 (28.1) | 2,697 (2,631) |
| 100 ms, 2% | 245 (479) | 1 (3) | 516 (465) | 28.4 (27.5) | 2,185 (2,083) |
| 100 ms, 4% | 372 (533) | 15 (10) | 550 (541) | 23.7 (23.6) | 2,781 (2,424) |
| 100 ms, 8% | 694 (831) | 106 (140) | 677 (624) | 13.7 (14.3) | 4,248 (3,596) |

## The baseline's report

`holdfast trial scenarios/lecture.json`, seed 1, on 32 vCPUs of AMD EPYC that other trials were using too, so its gaps and delays are worse than
on an idle machine. It was made with the faulty swarm. These are all the fields that the promises define, rounded.

```json
{
 "relays": 40,
 "viewers": {"asked": 3000, "admitted": 3000, "refused": 0, "unrecorded": 0},
 "violations": {"references": 0, "checksums": 0, "common": 0, "membership": 0, "recovery": 0, "return": 0, "join": 0, "no_hiding": 0, "key_frames": 0, "merging": 0},
 "key_frames": 14,
 "anchors": 7,
 "key_bytes_to_members": 0,
 "encoder_reports_per_s": 378.25,
 "relay_cpu_s": 438.865245,
 "relay_sent_bytes": 63000611530,
 "viewer_seconds": 234643.18715,
 "all": {"frames_displayed": 6994046, "fps_min": 29.0, "bytes_ratio": 1.675, "share_over_250ms": 0.0323, "net_gap_ms": {"p999": 148, "max": 317}, "delay_ms": {"p50": 98, "p99": 352}, "join_ms": {"p50": 415, "p99": 901, "max": 1371}, "failover_ms": {"p50": null, "p99": null, "max": null}},
 "links": {
  "campus": {"frames_displayed": 3510399, "fps_min": 29.9, "bytes_ratio": 1.599, "share_over_250ms": 0.0573, "net_gap_ms": {"p999": 146, "max": 317}, "delay_ms": {"p50": 71, "p99": 169}, "join_ms": {"p50": 357, "p99": 698, "max": 798}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "campus_weak": {"frames_displayed": 700911, "fps_min": 29.6, "bytes_ratio": 1.872, "share_over_250ms": 0.0067, "net_gap_ms": {"p999": 141, "max": 311}, "delay_ms": {"p50": 148, "p99": 261}, "join_ms": {"p50": 527, "p99": 878, "max": 926}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "far": {"frames_displayed": 203144, "fps_min": 29.0, "bytes_ratio": 2.175, "share_over_250ms": 0.0222, "net_gap_ms": {"p999": 166, "max": 259}, "delay_ms": {"p50": 324, "p99": 452}, "join_ms": {"p50": 807, "p99": 1371, "max": 1371}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "home": {"frames_displayed": 2095220, "fps_min": 29.4, "bytes_ratio": 1.651, "share_over_250ms": 0.0022, "net_gap_ms": {"p999": 145, "max": 261}, "delay_ms": {"p50": 123, "p99": 218}, "join_ms": {"p50": 475, "p99": 736, "max": 860}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "home_weak": {"frames_displayed": 342226, "fps_min": 29.3, "bytes_ratio": 1.94, "share_over_250ms": 0.0, "net_gap_ms": {"p999": 165, "max": 236}, "delay_ms": {"p50": 187, "p99": 297}, "join_ms": {"p50": 632, "p99": 932, "max": 953}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "wired": {"frames_displayed": 142146, "fps_min": 29.9, "bytes_ratio": 1.572, "share_over_250ms": 0.0833, "net_gap_ms": {"p999": 146, "max": 270}, "delay_ms": {"p50": 45, "p99": 134}, "join_ms": {"p50": 295, "p99": 748, "max": 748}, "failover_ms": {"p50": null, "p99": null, "max": null}}
 }
}
```
