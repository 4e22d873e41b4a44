# 100,000 viewers on real hosts

The latest runs are under [A broken relay's viewers on many hosts](#a-broken-relays-viewers-on-many-hosts).

**Problem.** The largest real run had been 10,000 viewers in one region. The targets for 100,000 were: no violation of checks 1, 2, 3, 9 or 10, nor of check 4's
rules on who may be counted; at most 1% of viewers with a raw gap over 400 ms; a first picture within 1.5 s at p99; and no more CPU or traffic at the root than at 10,000.

**Method.** `bench/fleet`, as in [the manual](../bench/fleet/README.md), on the hosts that are [described below](#runs-2-and-4-in-full). A rehearsal in network namespaces showed that a relay takes
20 Mbit/s from its two parents, so that a hub would send over 1 Gbit/s, and these hosts manage a few hundred. We cut the frames to a fifth. So these runs test the numbers of
connections, frames and reports, and not the lecture's bytes. Viewers shared their home relay's host; spares and moved viewers crossed the network.

| run | with the fix of | viewers | violations | raw gap over 400 ms | worst, ms | join p99, ms | failover p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | | 10,000 | check 4: 2, 5: 30, 6: 2 | 1.01% | 4,718 | 666 | 3,125 |
| 2 | 61b650a, 44644bb | 10,000 | 4: 1, 5: 7, 8: 2 | 0.12% | 3,115 | 671 | 2,626 |
| 3 | 62932f0 | 100,000 | 5: 396 | 0.59% | 1,855 | 656 | 180 |
| 4 | 349a225 | 100,000 | none | 0.006% | 1,793 | 657 | 178 |

These are all the runs, each with seed 1. Check 4's violations were of its last clause, that a settled viewer is a member. Runs 1 and 2 had only three hosts in the lost host's region,
so their failovers do not compare with the others'. Other changes reached the main branch between runs too.

## What each run found

1. **A far spare passed for near.** A spare starts with the primary's round trip as its guess. From 200 ms away its answer came after the viewer had asked again, and was not timed. So the viewer never replaced it, and
   its relay took the real delay for a jammed uplink and sent nothing for 1.5 s. `tests/sim/regions_test.cpp` now reproduces that. The worst gaps were viewers whose spare was on the host that died.
2. **The same guess, on a new connection.** A viewer that had lost both relays dialed a far one, and again gave it the dead primary's round trip.
3. **A takeover sends the audience to its spares.** The listed violations and the worst gaps came in the 3 s after the leading encoder died. The new leader's first frames are 60 ms old when they reach a relay, so spares
   judged them overdue, and seated 82,319 viewers in one second, against about 3,700 in others. Those were then sent everything twice, and the second copy crossed the network. The probe shows it:
   the hosts' input rose from 8.7 to 14.1 Gbit/s, and echoes queued for over 250 ms on 13 hosts, and 1.4 s at worst. A frame is now overdue only from the end of a pause. In a simulated pause of 250 ms that cut the seats taken from 58 of 60 to 3.
4. **The surge is smaller, and not gone.** 60,905 viewers still took a second seat in that second, and echoes queued for 309 ms at worst. One run does not show how much of the gain is the fix and how much is luck. In the simulator, the rest
   include viewers that are waiting a round trip at the gate behind the first spine frame. This is the bottleneck to work on next.

## Misses

- **The root's cost grew,** by 1.8 times in CPU and 1.7 in traffic for ten times the audience. It follows the root's children, 12 and 20, since a site gets one more hub for each 56 relays. A deeper tree would hold it
  level, at the cost of a hop. We took no profile; the encoders used a quarter of a core together.
- **Hubs are the next limit.** In run 3 each fed 87 to 138 relays, half of them as their spare. The busiest hosts held two hubs each, and sent up to 695 Mbit/s while the median host sent under 140.
- One viewer in run 4 froze for 1.8 s when its host was lost. We did not trace it.
- The slowest join, 6.9 s in both large runs, is a viewer whose tab was hidden as it joined.
- The frames made came to 3.9 times a plain chain at 10,000 and 2.2 to 2.4 at 100,000. We did not find out why.
- A paused relay kept its socket's whole buffer, which is kinder than `trial`'s 256 KiB. The lost host kept running its swarm and its probe.

## Runs 2 and 4 in full

Each column is one run of `bench/fleet` on the way to release 0.3.0, with seed 1. The hosts were virtual machines with 8 vCPUs of AMD EPYC, at MTU 1500, in three regions
1, 40 and 90 ms from the encoders. Their network was a tunnel that used the hosts' own cores, so it was slower and less even than a real one, and such hosts
can differ in speed by a factor of 2. It could not carry the lecture, so **the frames were a fifth of the usual size** (`--stream-scale 0.2`), and
**the viewers shared their home relay's host**. The sockets, the encryption, the tickets and the 30 frames a second were real.

| viewers | 10,000 | 100,000 |
|---|---|---|
| relays; their hosts | 100; 10 | 1,000; 100 |
| checks that fail | 4, 5 and 8, ten times in all | none |
| viewers with a raw gap over 400 ms; over 250 ms | 0.12%; 1.49% | 0.006%; 0.76% |
| worst raw gap, ms | 3,115 | 1,793 |
| first picture p99, ms | 671 | 657 |
| failover p99, ms | 2,626 | 178 |
| delay p50, p99, ms | 83, 263 | 89, 327 |
| sent to viewers, mean Gbit/s | 4.4 | 43 |
| relay CPU s, in all | 1,202 | 12,352 |
| the two encoders' CPU s, and their hosts' mean Mbit/s out | 13.5, 25 | 24.1, 42 |
| reports a second at the encoder | 112 | 189 |
| the probe's worst second: cores busy, Mbit/s out, ms queued | 83%, 330, 70 | 87%, 623, 309 |
| `--clock-error-ms` | 6 | 8 |

The smaller run is from before two fixes, and the violations that its report lists follow the loss of a whole host. The encoders' work follows their
own children, 12 and 20 here, so it did grow with the fleet.
[Another page](independent-check.md) has the full-size lecture on 72 hosts.

## A bounded tree

**Problem.** Hubs fed up to 138 relays, and the root's cost grew with the fleet. The new targets were: no server over 1 Gbit/s at any size; and, on two runs of 100,000 in a row, all twelve checks, at most 0.1% of viewers with a raw gap over 250 ms, and the
root's CPU and traffic within 20% of those at 10,000. **The first is met. The rest are missed.**

The sites now share out eight hubs by size, with at least two for any site of 12 relays. A relay that is full sends a newcomer further down. These are `sim` runs of 62 s with three sites, 2 to 4 viewers for each relay, and the loss of four hubs, ten relays and the leader:

| relays | a relay's limits: counted, spares | the root's children | the busiest relay feeds | relays with no spare | violations |
|---|---|---|---|---|---|
| 100 | 64, 256 in all, as before; and 32, 40 | 12 to 13 | 27 | 0 | none |
| 1,000 | as before | 22 to 30 | 196 | 0 | check 4, twice |
| 1,000 | 32, 40 | 13 to 16 | 72 | 23 to 55 | none |
| 1,000 | 24, 48 (chosen) | 13 to 16 | 72 | 0 | none |

`tree-10000.json` holds all twelve checks with the chosen limits, at a depth of four. Its root feeds 20 relays where it fed 109, and its busiest relay 72 where that fed 256.

Spares gather on the hubs that came first. With little slack, the last free places are all at a relay's own parent, which cannot be its spare.

A review then found nine relays with no spare parent for over 3 s, with sites of 330, 14, 14 and 14 relays. A relay now gives up on a full spare after 500 ms, and hubs no longer prefer a low id (26ec04c). The figures here are from before that.
The review also found that check 4 fails with 80 relays when a hub loses 75% of its packets for 6 s. It did so before the bound too, and is not traced.

At 200 relays the trade is fewer hubs, each larger. With five sites the root feeds 13 in place of 20, the busiest relay 42 in place of 38, and the worst raw gap was 163 ms against 284. With one site the busiest feeds 65 in place of 91.
Of the first 150 seeds of `search --tree`, 13 failed on timing before and 14 after. The new one has three overlapping partitions, and we did not trace it.

### The runs

The hosts were as above. The first two runs had other hosts than the next four, and so had the last. These are all the runs.

| run | viewers | frame size | checks that fail | raw gap over 250 ms | worst, ms | the leader's host sends, Mbit/s | encoders' CPU s | reports a second |
|---|---|---|---|---|---|---|---|---|
| 5 | 10,000 | 0.5 | none | 0.18% | 352 | 26.6 | 10.4 | 109 |
| 6 | 10,000 | 1 | 4 to 8 | 99.6% | 10,773 | 52.4 | 15.3 | 118 |
| 7 | 10,000 | 0.33 | 4, 5, 8 | 9.3% | 1,672 | 18.5 | 15.9 | 112 |
| 8 | 10,000 | 0.2 | none | 0.05% | 355 | 12.1 | 16.1 | 110 |
| 9 | 100,000 | 0.2 | 4 to 8 | 98.6% | 43,924 | 18.5 | 28.1 | 198 |
| 10 | 100,000, seed 2 | 0.2 | 4 to 8 | 97.8% | 41,904 | 16.4 | 23.8 | 158 |
| 11 | 70,000 | 0.2 | 4 to 8 | 6.3% | 31,535 | 15.7 | 20.4 | 124 |

Checks 1, 2, 3, 9 and 10 held in every run. In runs 9 and 10 the queues made the clocks uncertain by 349 and 227 ms, which weakens that.

- **Runs 6 and 7 found the network's limit.** After the hubs' faults, viewers had moved to other hosts. One host's input passed 900 Mbit/s, and echoes queued for 2 to 10 s.
- **Runs 9 and 10 were clean until the first hub died.** Judged up to that moment, at 54 s, both hold all twelve checks through the loss of three relays and a rush of 20,000 joins. Their worst raw gaps are 315 and 339 ms, and under 0.01% of viewers had one over 250.
  The probe shows what came next, for run 9:

  | second | seats taken | echoes queued, ms: median host, worst | Mbit/s in: median host, worst |
  |---|---|---|---|
  | 53 | about 2,600 | 19, 40 | 27, 92 |
  | 54 | 16,700 | 25, 608 | 50, 119 |
  | 55 | 10,300 | 26, 1,948 | 39, 314 |
  | 57 | 16,000 | 38, 32,895 | 104, 632 |
  | 65 | not counted | 11,843, 35,724 | 93, 592 |

  The hub had 100 relays below it. They found new parents within 300 ms of noticing, and their spare parents fed them throughout. But each said `cut_off` for that moment, and a viewer left any relay that said so.
  Half of the seats were taken in other regions. The tunnel queues without limit, so late frames sent more viewers to their spares, and it never drained. Some swarms then ran out of sockets.
- **The wrong guess** was that fewer, deeper hubs cost only a hop. They also doubled the audience below each hub. `sim` had shown the same surge, but its network carried it, and we had looked only at gaps.
- **Run 11 has the cure** (3ef1f40): a viewer stays with a relay that is cut off, while that relay has frames and still holds its key. The second of the hub's death saw 3,687 seats taken, against 2,887 in the second before.
  But one host had used 90% to 98% of its cores since 40 s, before any hub failed, and its echoes queued for 2.2 s at the median from 42 s on. No other host's median passed 32 ms. All its viewers froze, and so did some on about 15 other hosts.
  We did not show that those were all served through it. There was no second try, and no run of 100,000 has the cure.

### What is left

- **The root.** It had 12 children at 100,000. Up to 54 s it heard 113 reports a second, against 110, and its host sent 17.0 Mbit/s against 14.3, which includes the probe's answers to 100 hosts. Over whole runs its CPU was 1.5 to 1.7 times that of run 8 on the same hosts, but the fleet
  was in turmoil for half of that time. We have no figure for the calm part, and no profile.
- **A takeover still fills the spares.** It took 31,829 seats in one second of run 11, and about 2,900 in run 7. In `sim` they are taken 110 to 230 ms after the new leader's first frame, and given up about 40 ms later. The new leader is then coding
  the captures that were missed, so every frame looks overdue to a spare. Having spares refuse for longer after a takeover would slow the rescue when a relay and the leader fail together, so we left it.
- **Nothing damps a surge.** A viewer whose frames are late asks for them twice, whether or not the network is what made them late.

## Two runs of 0.5.0

**The first question, written before the run.** Both runs before 0.4.0 collapsed when a hub died, and two cures had since been tried only in `sim`, which had passed the runs that collapsed. Does e217a50f hold the twelve checks with
100,000 viewers on 1,000 relays, through the faults of `bench/fleet`? One machine carries about 6,000 real viewers, and the collapse did not show at 10,000. So it took 100 hosts of 8 cores, and two for the encoders.

**The second, written before the second run.** Ten relays kept the median host 43% busy with no viewers. Do the same viewers hold on the same hosts with four relays each?

**No, to both.** Checks 1, 2, 3, 9 and 10 held, as did check 4's rules on who may be counted. The timing did not. The hosts were VMs of 8 vCPUs of Zen 5 at an MTU of 1500, in regions 2, 40 and 90 ms from the encoders.
Frames had a fifth of the lecture's size, and each host also ran 1,000 viewers. Each column is one run.

| | 1,000 relays, seed 77 | 400 relays, seed 78 |
|---|---|---|
| viewers admitted; ever refused | 100,000; 922 | 77,477; 28,259 |
| viewers with a raw gap over 250 ms | 29% | 48% |
| worst raw gap | 40 s | 63 s |
| `join.evicted` | 1,033 | 5,838 |
| `return.stuck` | 14,947 | 7,924 |
| hosts over 90% busy at 20, 40, 55 and 90 s | 1, 2, 5, 25 | 1, 31, 36, 53 |
| Gbit/s between hosts at 15 s and at 90 s | 3.6, 12.4 | 2.3, 10.2 |
| seats taken each second while nobody joins, at 35 s and at 95 s | 2,500, 13,300 | 300, 50 |
| redirects and refusals each second at 95 s | 2,100 | 56,000 |
| relay CPU for a viewer's second | 2.1 ms | 2.3 ms |

- One or two hosts were full by 20 s, and the first fault comes at 42 s. The second run collapsed before it, and the first once the hubs' faults began at 54 s. Neither recovered.
- A late viewer takes a seat at a spare, whatever made it late. By the end of the first run, 13% of the class did so each second.
- In the second, relays on a host that was 69% busy cut their seats to between 172 and 210, where 250 were needed, so it was right to refuse. But about 22,000 viewers with no seat drew 56,000 answers a second, where their retry time allows about 7,000.
- One relay with 185 seats held 30,363, and watchers lost their only seat to make room, which breaks the fifth promise.

The test shares the blame, and these runs cannot say how much: its viewers take the relays' cores, and its network is a tunnel on those cores that queues for seconds. The causes are read from counts, and no viewer was traced.
Starving 900 viewers and six relays on one machine for 5 s drew 4,800 redirects and 1,200 refusals, but all was well within about 5 s, so that alone does not repeat the collapse.

**The benchmark itself had rotted.** As released, every swarm of `bench/fleet` exited at once, since swarms had learned not to show a ticket to a relay with no certificate. These runs gave the relays certificates by hand.
Nothing had run the scripts in between. Now `plan.py` makes a certificate, and `operations.many_hosts` rehearses 30 s on five namespaces in every CI run.

## One relay on each host

`bench/fleet` now gives each host one relay with workers, a certificate of its own, and cores that the host's viewers keep off. That makes each fault ten times as hard on the test's network: all of a host's viewers lose their relay at once,
and their streams and keys then arrive through that one host's card. In namespaces, with frames of a fifth of the lecture's size, a viewer who had moved took 0.6 to 0.9 Mbit/s, and 2 in the second of its key.

**The question for a small cluster, written before the run.** Can the tunnel between these VMs carry that for 400 viewers on a host of 4 cores, and at what size of frame? Namespaces cannot say, since they have no tunnel.
It takes 15 relay hosts in three regions. The answer sizes the large run, so that this one tests the fleet and not the tunnel.

**It can, at a fifth.** These two runs of b81e2374 had 6,000 viewers. The hosts had 4 vCPUs of AMD EPYC, two for the relay and two for its viewers, and the tunnel took what it needed from both.

| frames, against the lecture's; seed | 0.2; 101 | 0.05; 102 |
|---|---|---|
| violations | `recovery.gap` 2, `recovery.key_sent` 3 | `recovery.key_sent` 2, `no_hiding.delay` 1 |
| viewers with a raw gap over 250 ms; the worst, ms | 1.32%; 1,118 | 0.98%; 402 |
| the worst host's worst second: Mbit/s in, thousands of packets, ms queued | 928, 163, 390 | 282, 119, 89 |
| CPU that the hypervisor took: median host, worst host | 2% to 9%, 59% | 2% to 11%, 59% |

- Nearly all long gaps were of viewers whose relay failed, and who went on through another region. The two that we traced were first sent away by their near spare. With five relays in a region, two faults in 3 s leave few near seats.
- Those viewers got the delay between regions twice, from the network and from their modelled link. That was a fault of the benchmark, and `swarm --at-home` ends it. The later runs have that, and so do not compare with the earlier ones.
- The three needless keys of the first run went to viewers whom the relay was not counting when it was killed. Two had joined under a second before, and one had just been demoted.

### What a simulated viewer costs

It took about 2 ms of CPU for each second on those hosts, and its relay 1. The profile is flat: ngtcp2 22%, the kernel 21%, the link model and its delay lines 15%, the viewer's core 13%, GnuTLS 9%, and copying and locks 8%.
Most turns of a viewer only move a packet along its link. Leaving the browser's memory alone in those saved 2% of the swarm's CPU in one run side by side, or 6% against the relays' in the same run. We had hoped for a quarter.
Each swarm also opened 64 TLS connections a second to ask for contacts that could not change, and no longer does.
Only dropping ngtcp2 after the handshake would gain much. We kept it, since it gives the viewers a browser's congestion window, and tests the relay's QUIC against code that is not ours.

### In the simulator

The plan's `simulated.json` ran for its whole 100 s with 40,000 viewers on 100 relays, each with two threads and two modelled cores, at a fifth of the lecture's frames. That was b81e2374 on seed 103, and took 75 CPU minutes and over 8.5 GB. The full size was not simulated.
Nobody was refused, evicted or stuck, and one viewer had a raw gap over 250 ms. Eleven checks held. Check 5 failed for two needless keys, 2 and 5 s after the first relay was killed.

### 100,000 viewers on 250 hosts

**The question, written before the run.** With overload damped, do 100,000 viewers of one lecture hold on real hosts, through the benchmark's faults? Nobody may be refused, evicted or stuck, checks 1, 2, 3, 9 and 10 must hold, and at most 0.1% may have a raw gap over 250 ms.
If so, does a second run hold too, and do the other hosts' viewers notice when two hosts starve? One machine carries about 6,000 real viewers, `sim` passed the runs that collapsed, and the collapse never showed at 10,000.
With 400 viewers, the small cluster's worst hosts were over 90% busy in a failover. So the smallest cluster has 250 relay hosts of 4 cores, and three more for the encoders and the judge.

**No, though nothing collapsed.** This was e0b2c535 on seed 111, with frames of a fifth of the lecture's size and no sound, and 100, 80 and 70 hosts at 2, 40 and 90 ms from the encoders.
All 100,000 were admitted, and checks 1, 2, 3, 9 and 10 held. But 55 were refused, there were 16 of `join.evicted` and 3,040 of `return.stuck`, and 8.7% had a raw gap over 250 ms. The worst was 55 s.

The trouble stayed on the hosts where the simulated viewers themselves could not run. `gaps.py` gives this, by each viewer's own host:

| its swarm was late by, at worst | hosts | viewers | with a raw gap over 250 ms | over 2 s |
|---|---|---|---|---|
| under 100 ms | 187 | 74,757 | 10 | 0 |
| 100 to 200 ms | 32 | 12,783 | 185 | 0 |
| 0.2 to 3.7 s | 31 | 12,460 | 8,547 | 1,708 |

That sorts the hosts after the fact, and lateness is partly a result: a viewer in trouble dials, which takes its swarm's CPU. Six of the seven hosts whose relay we broke are in the last row, so it says little about failover.

- Everyone who was refused was on one of the four hosts whose swarm ran over 1.2 s late, and was told that the lecture could not be reached. The two evicted viewers that we traced were on the worst of those, and the relay had recorded their connection as closed.
- The host of relay 227 had no fault. From 45 s on it was 95% busy: the relay had half a core, the hypervisor took half, and the swarm got only 0.9 of its two. We take the rest for the tunnel. Almost none of its 390 viewers had a picture again.
- The hypervisor took over 30% of 15 hosts' CPU over the run, and up to 78% in a second. The small cluster had shown such hosts, but none quite so bad. Our wrong guess was that 15 hosts would show the worst of 250.
- Against the first run of 0.5.0, 11 of 250 hosts were over 90% busy at 90 s, where 25 of 100 had been. At 95 s there were 3,400 seats taken and 8 redirects in a second, against 13,300 seats and 2,100 redirects and refusals.
- Even in the calm at 35 s, 2,000 seats were taken in a second. The takeover's second had 12,400.

**The second question, written before the run.** Does the same run, with the same frames, faults and seed, hold once the viewers and the tunnel have four cores of each host in place of two? The relay keeps its two. It takes 240 hosts of 6 cores.

**No, but the trouble shrank to three hosts.** This was 6d736132, so the build changed too, with 96, 77 and 67 hosts and 417 viewers for each.

| | 250 hosts of 4 cores | 240 of 6 |
|---|---|---|
| frames, against the lecture's | 0.2 | 0.2 |
| checks 1, 2, 3, 9 and 10 | hold | hold |
| viewers admitted; ever refused | 100,000; 55 | 100,079; 2 |
| `join.evicted`; `return.stuck`; `membership.left_out` | 16; 3,040; 4,975 | 2; 468; 385 |
| viewers with a raw gap over 250 ms; the worst | 8.7%; 55 s | 1.2%; 26 s |
| swarms that were ever 200 ms late | 31 | 1 |
| hosts over 90% busy at 20, 40, 55 and 90 s | 1, 5, 12, 11 | 0, 0, 1, 0 |
| Gbit/s between hosts at 15 s and at 90 s | 1.8, 6.7 | 1.7, 5.6 |
| seats taken in a second at 35, 84 and 95 s | 2,000, 12,400, 3,400 | 1,300, 13,300, 2,100 |
| relay CPU for a viewer's second | 1.25 ms | 0.95 ms |
| the busiest hub's children; the clocks' error | 65; 15 ms | 62; 17 ms |

`gaps.py` finds 1,176 viewers with a long gap, a few less than the checker, since it excuses a gap at any event on the viewer. Only 13 were on the 237 hosts that are not in this table.

| the host of relay | its viewers with a long gap | what happened there |
|---|---|---|
| 106 | 434 of 434 | No fault of ours. The hypervisor took half of its CPU nearly throughout, and from 47 s its viewers fell behind for over 30 s. Both refusals, both evictions, and the twelve stuck viewers whom the report lists were here. |
| 238 | 387 of 397 | This hub was cut off at 68 s, and its viewers took 786 seats in that second. In the next, the median welcome took 208 ms longer than the modelled link explains, of which another region would explain 65. In the first second of the other six faults that was 5 to 15. The gaps ended by 73 s, came back with the takeover at 84 s, and then went on in waves until 97 s. |
| 90 | 342 of 422 | It was paused at 45 s. Nearly all its gaps began in the 48th second, when its viewers' keys were due and the leader changed too. |

- The viewers of the other five broken relays, 2,055 in all, included nine with a long gap.
- Nobody had planned the change of leader at 47.3 s. The leader's host, which was losing 30% of its CPU, stood still for about 50 ms, and its echoes queued for 84. Both encoders made frames for 0.3 s.
- The swarms of hosts 238 and 90 kept up, so we blame the queue in their tunnel. That is not proven: the probe kept only each second's worst echo, which may be another host's doing. It now keeps the median too.
  If it is so, these are 400 students behind one full link, whose second seats and keys fill it further. That is the known issue `crowded-building`, and the fleet's fault as much as the test's.

### What is left of the target

Neither run met it, so there was no second run in a row, and **no run with hosts starved on purpose**. Host 106 is some evidence, since no other host had long gaps that we can lay to it. But that is one host, by chance.

- A viewer who is late behind a shared queue should not take two more seats, and the keys after a relay's loss should yield to such a queue. `sim` can try that with a `shared` link of about 600 Mbit/s for one relay's viewers, which the simulated run lacked.
- A takeover still makes an eighth of the class take a second seat.
- A fair run needs viewers' hosts that keep their CPU. With these VMs, one in 240 did not even at 70 viewers a core, and a host's first idle seconds foretold that poorly.
- Each large run took 110 to 160 core-hours, of which over half went on starting the hosts.

## A broken relay's viewers on many hosts

Real students do not sit behind their relay's network card. Here they did, so a relay's loss put 400 streams, keys and dials into one tunnel at once. Running every viewer away from its relay would put that load on every host all the time.
So `swarm --scatter` moves only viewers of the relays that may be broken, and deals them to the other hosts of their region. Their relay's host must then send through its tunnel what it no longer has to take in.

**The question for a small cluster, written before the run.** With 424 viewers for each relay, which share of them should be scattered, 0, 50 or 100%, so that the tunnel queues least both before a fault and after it? Namespaces have no tunnel.
It takes 16 relay hosts of 6 cores in two regions, and also proves the scripts.

**All of them.** Each column is one run with 6,786 viewers, on seed 201, with the cores of f6109570 and frames of a fifth of the lecture's size. The relays that a fault names are scattered, and so small a fleet has no hubs.

| scattered | 100% | 50% |
|---|---|---|
| viewers with a raw gap over 250 ms; the worst, ms | 0.04%; 335 | 1.34%; 512 |
| violations | `membership.left_out` 1 | that 3, `recovery.gap` 1, `recovery.key_sent` 8 |
| those relays' hosts at worst: Mbit/s in, out, thousands of packets | 46, 391, 81 | 849, 412, 165 |

The run with none never began: the one before still held the probe's port, which `host.py` now frees. Scattering takes away a shared queue that the fleet used to face, so these runs say nothing about a crowded building.

**The question for the large cluster, written before the run.** With those viewers all scattered, and viewers that ask less behind a queue, do 100,000 hold twice in a row, and do the others notice when two relays starve? The targets are as before.
Only so many hosts have hubs of 60 children and the takeover's surge. It takes 236 relay hosts of 6 cores, as last time, and 15 more, so that before each run the least fit can be left out.

**No.** This was 3f4ce156, before the relay's profile was renewed, with frames of a fifth and no sound. There were 94, 76 and 66 hosts at 2, 40 and 90 ms from the encoders, and 130 ms between the last two regions.
Each region left out the hosts with the highest `stolen_pct` + `late_ms` / 10 by `fitness.py`. In the first run 19 relays were scattered, among them six of the seven that were broken.

The first run, on seed 211, admitted all 100,063 and held checks 1, 2, 3 and 9 to 12, with clocks within 38 ms. But 211 were refused, there were 130 of `join.evicted` and 2,031 of `return.stuck`, and 3.2% had a raw gap over 250 ms. The worst was 64 s.
Relays sent 44 Gbit/s, at 1.33 ms of CPU for a viewer's second.

**The second, on seed 212, was never checked, by our mistake.** We ended the hosts when the judge had gathered only 125 of 238, all of the nearest region and some of the next. Their gaps are enough to show that it missed too.

| a viewer's own swarm was late by | first run: hosts, viewers | with a gap over 250 ms, over 2 s | second run: hosts, viewers | with a gap over 250 ms, over 2 s |
|---|---|---|---|---|
| under 100 ms | 212, 89,094 | 320, 0 | 110, 45,352 | 461, 0 |
| 100 to 200 ms | 13, 5,919 | 44, 0 | 10, 4,624 | 973, 0 |
| more | 11, 5,050 | 2,869, 1,720 | 3, 1,363 | 986, 424 |

That sorts the hosts after the fact, as before. Every viewer whom the first report lists as a violation ran on one of three hosts, whose swarms were 0.9 to 1.5 s late.

- **A relay's loss no longer shows on hosts that keep up.** In their row, no second but the 84th began more than four long gaps. The viewers' cores changed along with the layout, so we cannot say what each gave.
- **The takeover does, and alone misses the target.** Its second began 318 and 473 long gaps in that row. They gather by relay: 199 and 54 were on two hosts of the first run, and 402 on one of the second. We traced none.
  On the host with 199, half of the viewers left their healthy relay for spares in that second, so their streams came in through its tunnel, at up to 385 Mbit/s.
- **Eight seconds of `fitness.py` do not find the bad hosts.** In the small cluster its figure had foretold a run's fairly well. Here four of the five hosts with the latest swarms had lost under 3% in it, and then lost up to 65% to 83% in a second of the run.
  The fifth needed about twice the median CPU for its swarm, and failed in both runs. The test does not measure speed, and should.
- **There was no run with starved hosts.** We had allowed 3 minutes for a run, and each took over 4, mostly since a new plan is slow to reach 256 hosts. A third would have passed our limit. The cluster took 374 core-hours.

A simulated viewer was not made cheaper.
