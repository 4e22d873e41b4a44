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
