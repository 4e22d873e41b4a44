# The lecture on real hosts

## The questions

0.7.0 failed a check of `scenarios/lecture.json` in three runs of three on 71 virtual machines, and a viewer cost its relay four times as much there as on one machine. One machine cannot say why, since loopback has no card and nobody takes its CPU.

1. Where do a relay's 4.4 ms for a viewer's second go on such a host?
2. Which checks fail for viewers whose own host kept up, and by what chain of events?
3. After the cures: does the lecture hold, and what does it cost beside 0.7.0 on the same hosts?

Each of the 40 relays needs its own host, or the answer to the second question is another. So the smallest fleet is one encoder's host, 40 of two cores for relays, and about 30 of three for viewers.

## The rule for hosts that fell behind

It was fixed before any run, and is `bench/fleet/excuses.py`. A lateness of under 100 ms cannot alone make a gap of 250, so it excuses nothing.

## The campus

A campus of 100 lectures collapsed twice on 26 hosts, with no fault. Since then the standbys take turns at their link trials, which could not be tried in `sim`. Does it still collapse, and what do 200 encoders' links to their relays cost?
The hosts' tunnels carry about 250 Mbit/s, so 10,000 viewers at a real lecture's size need 39 relays (`bench/fleet/small_relays.py`), and as many hosts for viewers.

## The lecture's first runs

These are of 15daf5b2, on 71 virtual machines with AMD EPYC processors, joined by tunnels at an MTU of 1500. The viewers were in real time, 100 on each host of four cores.

| seed | 7101 | 7102 |
|---|---|---|
| checks that hold | 12 | 12 |
| worst raw gap, ms; freezes | 178; 0 | 151; 0 |
| hosts excused | 0 | 0 |
| CPU that the hypervisor took from relays: the median host; the worst | 0.3%; 8% | 0.4%; 10% |
| relay CPU, s | 1,008 | 994 |

**That is no cure of ours.** The hypervisor took 10% of the median relay in 0.7.0's runs, and next to nothing in these. The viewers also had a core more.

**Half of the relays' CPU was the test's.** One relay was sampled for 25 s in which nobody joined, and 54% of its samples were on the door's threads, in TLS handshakes.

- Each of the 30 swarms asked each relay for its contact every second, on a new connection. That is needed only of a relay with pinned certificates.
- These hosts' OpenSSL offers P-384 first, which costs the relay about 4.6 ms. A browser offers X25519.

On one machine there is one swarm and no TLS, so neither showed. We had guessed at dear wake-ups. Both are mended in the swarm, and earlier figures from many hosts are too high by about that much.
The viewers' thread took 12% of a core for some 75 viewers:

| its time | share |
|---|---|
| sending, with the splitting of batches, which a tunnel cannot take whole | 47% |
| switching tasks, and waking the tunnel's process | about 17% |
| our own code | 20% |
| sealing | 9% |

## The campus's first run

This is 5fb43c8c, seed 7111, with 39 relays of 400 Mbit/s. Their 11,700 seats were 85% taken at the end, every lecture was guaranteed 0.93 Mbit/s, and 95% of the viewers were in modelled time.
**It did not collapse, and it did not hold.** Checks 1, 2, 3, 9 and 10 held, and the other seven failed.

| | 0.7.0's second run, with frames of a twentieth | now, with a real lecture's |
|---|---|---|
| viewers with a raw gap over 250 ms | 55% | 17.5%; 12.3% of those whose host kept up, who were only 80% |
| the network's longest queue, s | 12 | 1.5 |
| all the encoders' hosts' output, Mbit/s | 610 on two | 930 on eight |
| seats that each viewer took | 15 | 2.3 |
| handshakes for each | not counted | 10 |
| elections with no fault | not counted | 23 |

Until 74 s, with up to 6,500 viewers, two gaps were over 500 ms. After that the test's own hosts gave way. Each had its 241 modelled viewers on one thread, and some lost half their CPU. Relays reached 72,000 packets a second, where the tunnels are good for 60,000.
These are the fleet's own:

- A relay whose host lost 50% to 90% of its CPU had its members left out of declarations, from 20 s on.
- Viewers of small lectures were refused while the fleet was under half full.
- A relay with twelve lectures and next to no viewers took 15% of a core, and received 29 Mbit/s.

A second reader found the rule too kind after these runs: it compared a host's packets only with the other hosts', so in a collapse all would pass. It now also compares them with the host's own median for each viewer.

## In turn with 0.7.0

These are 88df3d68 and 74f3eda7 on one set of 71 hosts, both with the new swarm. This time the hypervisor took 4% to 12% of the median relay, and 50% to 66% of the worst. **No run meets the aim.**

| seed | 7121: 0.7.0 | now | 7122: 0.7.0 | now | 7123: 0.7.0 | now |
|---|---|---|---|---|---|---|
| checks that fail | 4, 5, 6, 8 | 5 | none | 5 | 4, 5, 6, 8 | 5, 8 |
| viewers with a raw gap over 250 ms | 4.5% | 1.8% | 2.8% | 0.8% | 15.2% | 5.8% |
| worst gap, ms | 1,468 | 674 | 494 | 599 | 1,539 | 922 |
| viewers whose host kept up | 67% | 80% | not counted | 73% | 47% | 73% |
| of those: checks that fail | none | none | | 5 | none | none |
| of those: over 250 ms | 0 | 0 | | 0.68% | 0 | 0.23% |
| relay CPU for a viewer's second, ms | 2.20 | 1.93 | 2.22 | 1.92 | 2.40 | 2.20 |
| the median relay's stolen CPU | 6.6% | 3.8% | 9.7% | 4.7% | 12.0% | 6.3% |

- Relays take 0.87 to 0.92 of 0.7.0's CPU, where the aim is 0.5. Each of 0.7.0's runs happened to lose about twice as much to the hypervisor, so neither that nor the fewer gaps is shown to be ours.
- No new run left a member out. Two of 0.7.0's did.
- Among the viewers who kept up, the new code did worse. In seed 7122 the eight worst gaps were all on one host of viewers, which the rule does not excuse. We did not trace them.
- Under nine in ten kept up in every run that was counted. We had given each host's 100 viewers a thread on every core, which tripled the swarms' wake-ups. That may have drawn the hypervisor's cuts, and was not tried apart.

## The campus again

This is 74f3eda7, seed 7131, laid out as before, but with four cores and four threads for each host's viewers. Relays lost 7% of their CPU at the median, and 23% at worst. Encoders lost far less than before, so the two runs are not a pair.

| | 5fb43c8c | 74f3eda7 | the aim |
|---|---|---|---|
| checks that hold | 5 | **11**: 30 viewers were left out of declarations | 12 |
| viewers with a raw gap over 250 ms | 17.5% | **0.22%**; 0.40% of the 503 in real time | 0.1% |
| worst raw gap, ms | 27,356 | 376 | |
| refused | 124 | 0 | 0 |
| hosts that fell behind | 19 | 0 | |
| seats; handshakes, for each viewer | 2.3; 10 | 1.2; 8.4 | |
| `picture_share` | 0.84 | 0.86 | |

## Chosen hosts, and the campus twice

The questions, written before the runs:

1. Does `lecture.json` hold on three seeds, with nine in ten viewers on hosts that kept up, if each host's 100 viewers share one thread, and their 30 hosts are the best of 40 by `fitness.py`? The relays' hosts are taken as they come.
2. Does the campus, with its faults, hold all twelve checks on two seeds? If not, by what chain of events?
3. If there is time: what do the relays cost beside 0.7.0's, on the same hosts?

One machine cannot answer these, since its relays share no tunnel and lose no CPU. The fleet is the campus's, with one more relay, and a host that only judges.

These runs are of 1c01b6a8, on one set of AMD EPYC virtual machines, joined by tunnels at an MTU of 1500. `host.py` has no flag for threads, so a copy of it set them. All nine runs are below.

### The lecture meets the aim in one run of four

The viewers' hosts were the 30 that had lost the least CPU in `fitness.py`, just before each seed. 0.7.0's servers had the same hosts and the new swarm. They ran second, but first on seed 7224, which was added to turn the order.

| seed | 7221: now | 7222: now | 0.7.0 | 7223: now | 0.7.0 | 7224: now | 0.7.0 |
|---|---|---|---|---|---|---|---|
| checks that fail | 5, 6 | 4, 5, 6, 8 | none | none | 4, 5, 6, 8 | 4 to 8 | 5 |
| viewers with a raw gap over 250 ms | 1.2% | 8.1% | 0.13% | 0.83% | 3.2% | 12.3% | 5.6% |
| worst gap, ms | 769 | 1,115 | 312 | 458 | 1,510 | 4,267 | 786 |
| viewers whose host kept up | 97% | 90% | 93% | 97% | 93% | 73% | 73% |
| of those: checks that fail | none | 4, 5, 6, 8 | none | none | none | 4 | none |
| of those: over 250 ms | 0 | 4.7% | 0.04% | 0.86% | 0 | 1.0% | 0.18% |
| **meets the aim** | **yes** | no | **yes** | no | **yes** | no | no |
| relay CPU for a viewer's second, ms | 2.03 | 2.26 | 2.06 | 2.07 | 2.03 | 2.66 | 2.27 |
| stolen CPU: the median relay; the worst | 8%; 64% | 10%; 64% | 10%; 64% | 7%; 64% | 7%; 62% | 20%; 68% | 12%; 63% |
| the same: the encoder; the median viewers' host | 33%; 6% | 52%; 6% | 39%; 3% | 22%; 7% | 10%; 6% | 11%; 14% | 14%; 12% |

- **Relays take 1.02 to 1.17 of 0.7.0's CPU,** where the aim is 0.5. The pair whose hosts were most alike gave 1.02, so the earlier 0.9 is gone, or was the hosts'.
- **Among those who kept up, the new code did worse in all three pairs.** In each, its encoder or its relays lost more CPU, so that shows no fault of ours, and rules none out.
- Nine in ten kept up in five runs of seven, and in none before. The choice and the single thread were not tried apart. A choice is soon stale: five of the ten worst hosts were others after one run.

Of the 173 viewers who count as kept up and had a long gap, 163 were on four hosts that had fallen behind and were not excused. Those lost half to two thirds of their CPU just then, and their swarms ran 125 to 238 ms late. Their gaps are spread over 13 to 34 relays. All the failures of seed 7222 that the report names are theirs.
The rule refuses them since they were sent over 1.3 times their own median packets. But they were sent only 1.02 to 1.13 times what the calm hosts were: two were latest at 48 s, in the lecture's video, and two while viewers were joining. The rule was not changed.

Of the other ten, at least eight were at a relay that was losing 36% to 64% of its CPU, with gaps of 259 to 334 ms.
Seed 7224 left one viewer out. Its relay was losing 51% to 76%, and the encoder heard all its reports but cited none for over 2 s. We did not find why.

### The campus holds six checks, and refuses a fifth or more

This is `dense-campus.json` through `small_relays.py --relays-per-site 13`, laid out as before. No host was chosen.

| | 74f3eda7, seed 7131 | seed 7211 | seed 7212 |
|---|---|---|---|
| checks that fail | 4 | 4 to 8, 12 | 4 to 8, 12 |
| refused; never admitted | 0 | **2,027; 1,716** | **2,585; 1,573** |
| left out; stuck | 30; 0 | 302; 6 | 792; 9 |
| viewers with a raw gap over 250 ms | 0.22% | 6.5% | 8.2% |
| viewers whose host kept up; of those, over 250 ms | all | 80%; 6.6% | 93%; 6.1% |
| worst raw gap, ms | 376 | 5,476 | 6,215 |
| seats; handshakes, for each viewer | 1.2; 8.4 | 1.4; 11.0 | 1.5; 11.5 |
| `picture_share` | 0.86 | 0.79 | 0.78 |
| elections with no fault | | 1 | 18 |
| stolen CPU: the median relay; the worst | 7%; 23% | 10%; 53% | 9%; 66% |
| the same, of encoders' hosts | | 11%; 45% | 22%; 52% |

The hosts were worse than last time, so this is no pair. Checks 1, 2, 3, 9, 10 and 11 held.

**The refusals come from what a relay keeps for its trunks.** The fleet's seats fell from 11,794 to about 9,000 by 20 s, and ended at 8,155 and 8,372. By then 23 and 24 relays were limited by their CPU. One that lost 7% of it offered 113 seats while 55% busy.
Since e736500a, `CpuGauge::seats` keeps twice the trunks' work, times the host's slowness. With one thread, 13 to 22 lectures and a slowness of about 3, that is nearly half of the thread. These are reckoned from each relay's last metrics, and were not run:

| kept for the trunks | seats, seed 7211 | 7212 |
|---|---|---|
| twice their work, as now | 8,165 | 8,447 |
| once | 10,268 | 10,675 |
| nothing | 11,256 | 11,424 |

**Most long gaps follow from the full fleet.** They gather at the paused relay and at relays 3 and 13, which were losing 30% and 57% of their CPU. Viewer 4323 of seed 7212 was turned away ten times during the pause, for want of CPU or link. It went back to its own relay, and needed a key: 6.2 s in all. The worst viewer of relay 13 was turned away in the same way. While there were seats, a killed relay cost at most 95 ms (seed 7211).
Seed 7211's longest-stuck joiner had a seat at relay 3, and waited 5.5 s there for the first piece of a key. Five of seed 7212's nine were on one excused host.

**Viewers were left out in two ways** that we traced. The report names only the first twelve, so we cannot say how many each explains.

- At 65.15 s of seed 7212, standbys took over six lectures at once, while one encoders' host was losing 60% of its CPU. In one, the old leader declared a frame 294 ms later that cited one relay, and not 22. It stepped down 61 ms after that. Last time's 30 may have been the same, but that was not traced.
- At 84.1 s of seed 7211, relay 36 sent no report for 1.35 s, and lost 16 sessions. It still counted viewers whom it had not fed since 24 s. They needed keys, which fails checks 4 and 5. `Membership::has_moved_away` hands nobody over who left during an overload, which is the likely cause.

In seed 7212 one lecture's encoders also took the lead from each other five times in 3 s, on starved hosts. Its joiners waited 4 s for a key.

**Handshakes follow the fleet's fullness.** A viewer who was never refused opened 4 to 5 connections in its first 3 s, whatever its lecture's size, and about 7.5 later. The later ones rose from under 200 a second, before 60 s, to 1,300 and 1,800 at 80 to 90 s.
A relay that is nearly full tells those who wait that it is not `ready`, so they dial another. That is the likely cause, but the records do not say why a connection was opened.

## The runs of the release

The questions, written before the runs:

1. Does the campus seat everyone, now that a relay of one thread keeps its trunks' work once, and [the finds above](bugs/v08-starved-hosts.md) are cured? What fails then?
2. On the final servers, does the lecture hold on three seeds, and the campus on two? What do the relays cost beside 0.7.0's?

The hosts are laid out as last time, and the rule for those that fell behind is unchanged. Afterwards the same hosts play the fault search and the crowds in `sim`, which are too many for one machine.

### The campus seats everyone, and holds in no run

The first run was on one set of hosts, with two cores for each relay. The tunnels share those, and one such host was 93% busy as it failed, so the second set gave them three. No host was chosen, and each host's viewers had four threads.

| | 09a00691, seed 7311 | 6ba4ca33, seed 7321 | seed 7322 |
|---|---|---|---|
| admitted; refused at some time | 10,000; 3 | 10,000; 0 | 10,000; 1 |
| checks that fail | 4 to 8, 12 | 4 to 8, 12 | 4 to 8, 12 |
| viewers with a raw gap over 250 ms; the worst, ms | 5.5%; 1,570 | 6.1%; 3,792 | 8.2%; 2,382 |
| viewers whose host kept up | 92.5% | 85% | 75% |
| of those: checks that fail | 7 | 4, 5, 6, 8, 12 | 4 to 7, 12 |
| of those: over 250 ms; left out | 0.46%; 0 | 4.1%; 22 | 0.80%; 27 |
| the worst gap at the killed relay, ms | 95 | 95 | 95 |
| seats; handshakes, for each viewer | 1.7; 9.4 | 1.6; 7.9 | 1.9; 7.3 |
| `picture_share` | 0.85 | 0.86 | 0.86 |
| relay CPU for a viewer's second, ms | 1.96 | 1.83 | 1.87 |
| stolen CPU: the median relay; the worst | 9%; 23% | 3%; 60% | 4%; 45% |
| the same, of encoders' hosts | 9%; 21% | 12%; 63% | 8%; 63% |
| the same, of viewers' hosts | 4%; 55% | 4%; 56% | 6%; 55% |

Checks 1, 2, 3, 9, 10 and 11 held for everyone, check 4 failed only by viewers who were left out, and nobody was stuck or evicted.

- **The refusals are all but gone.** Seed 7311's three asked for small lectures at 90 to 95 s, when the fleet was about 95% full and their few relays had no seat. All were in within 10 s. The rig has no control, which would have added a relay.
- **In seed 7311, 40 of the 43 kept-up viewers with a long gap were at one relay,** in the run's last 2 s. It had been passing 61,000 packets a second, and its output then fell by half.
- **In seed 7321, 248 of those 348 were on one host of viewers** that lost 55% of its CPU. The rule does not excuse it, by its packets. The most of any relay, 43, were at one that lost 54%.
- **In seed 7322, 22 of those 60 were at a relay that lost 36%.** Three encoders' hosts lost 35% to 63%, and encoders began to lead 36 times, where one was killed. Seed 7321 had that one alone. Some viewers were left out of a declaration at 103 s, while a relay was paused, which we did not trace.
- **The test's network is at its limit.** In their busiest seconds relays passed 75,000 packets and sent 370 Mbit/s, where the tunnels are good for 60,000 and 250.

### The lecture holds for those who kept up, who were too few

These are 6ba4ca33 and 88df3d68 in turn, on the second set of hosts, both with the new swarm. The viewers' hosts were the best 30 of 40 by `fitness.py` before each seed, with one thread each. 0.7.0 ran first on seed 7332.

| seed | 7331: now | 0.7.0 | 7332: now | 0.7.0 | 7333: now | 0.7.0 |
|---|---|---|---|---|---|---|
| checks that fail | 4, 5, 6, 8 | 4, 5, 6, 8 | none | 5 | 5 | 5 |
| viewers with a raw gap over 250 ms | 3.4% | 3.3% | 0.23% | 2.4% | 2.6% | 1.8% |
| worst gap, ms | 1,212 | 1,587 | 443 | 637 | 517 | 817 |
| viewers whose host kept up | 83% | 83% | 87% | 87% | 80% | 80% |
| of those: checks that fail | none | none | none | none | none | none |
| of those: over 250 ms | 0.04% | 0 | 0.04% | 0 | 0 | 0.08% |
| relay CPU for a viewer's second, ms | 2.18 | 2.18 | 2.10 | 2.22 | 2.19 | 2.43 |
| stolen CPU: the median relay; the worst | 3%; 47% | 5%; 57% | 6%; 54% | 9%; 55% | 10%; 55% | 14%; 54% |
| the same: the encoder; the median viewers' host | 13%; 5% | 4%; 7% | 3%; 7% | 6%; 6% | 1%; 10% | 8%; 11% |

- **No run meets the aim,** since under nine in ten kept up. Those who did had all twelve checks in every run, though five to ten relays fell behind in each.
- **Relays take 1.00, 0.94 and 0.90 of 0.7.0's CPU,** where the aim is 0.5. In each pair 0.7.0's relays lost more to the hypervisor, so no gain is shown.

100,000 viewers were not run, since these two do not hold.

## What stands in the way

1. **The hosts.** In every run some viewers' hosts lost 30% to 58% of their CPU, and not always the same ones, so no choice beforehand kept nine in ten. The next runs need dedicated cores and real cards.
2. **The kernel,** for the CPU. It has 55% of a relay's time in [the lecture](where-the-time-goes.md#6ba4ca33-on-real-hosts), so even free code of ours would not halve it.
3. **A relay that loses half of its CPU** still gives some of its viewers long gaps in the campus, and [goes on counting those who leave it](bugs/v08-starved-hosts.md#counted-and-not-fed).
4. **Starved encoders' hosts still hold elections.**
5. The rig runs no control, so it cannot add a relay to a full lecture, or run the change of the hour. `judge.py` also prints that too few kept up when all checks hold for everyone, and then exits 0.
