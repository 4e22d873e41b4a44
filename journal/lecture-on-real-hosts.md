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

## What is next

1. Trace the campus's 30, and why a viewer there opens eight connections where three would do.
2. Choose the viewers' hosts by `fitness.py`, from a third more than are needed. Try one thread for each 125 viewers against one a core.
3. The rig runs no control, so it cannot yet run the change of the hour.

## Chosen hosts, and the campus twice

The questions, written before the runs:

1. Does `lecture.json` hold on three seeds, with nine in ten viewers on hosts that kept up, if each host's 100 viewers share one thread, and their 30 hosts are the best of 40 by `fitness.py`? The relays' hosts are taken as they come.
2. Does the campus, with its faults, hold all twelve checks on two seeds? If not, by what chain of events?
3. If there is time: what do the relays cost beside 0.7.0's, on the same hosts?

One machine cannot answer these, since its relays share no tunnel and lose no CPU. The fleet is the campus's, with one more relay, and a host that only judges.
