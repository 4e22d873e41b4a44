# Real machines

**Problem.** On one machine every process shares a clock, a kernel and a loopback with no MTU to speak of, and a slide flip needs more cores
than there are. We wanted to know what changes with a host for each relay, and what stops the fleet on the way to 10,000 viewers.

**Method.** As in `docs/load-test.md`, which has the latest figures (504d60d). Virtual machines with 2 vCPUs of AMD EPYC, joined by a user-space tunnel
at MTU 1500 with a round trip of 1 to 2 ms when idle. The scenario's links were modelled on top of that. In the 40-relay runs, faults were applied to
whole hosts, and their times were taken from gaps in a heartbeat that each host sent every 10 ms, not from Holdfast's records. In the tree they were signals
to one process, timed on its host.

## Every run

| commit | run | checks | worst gap ms | over 250 ms | delay p50 ms | failover p99 ms |
|---|---|---|---|---|---|---|
| fa780eb | 3,000 on 40 | all ten | 310 | 0.17% | 82 | |
| fa780eb | the same, with hosts killed, paused, cut off and replaced | all ten | 334 | 0.20% | 82 | 486 |
| 05ce483 | 10,000 on 134 | 4, 5 and 9 fail | 416 | 4.37% | 114 | |
| 05ce483 | the same, with one inner relay killed and two paused | 5 fails 541 times | 1,109 | 73.21% | 121 | 2,192 |
| 504d60d | 10,000 on 134 | all ten | 407 | 0.15% | 88 | |
| 504d60d | the same, with one inner relay killed and one paused | 4 and 5 fail once | 357 | 1.77% | 89 | 869 |
| 504d60d | 3,000 on 40 | all ten | 363 | 0.30% | 77 | |
| 504d60d | the same, with hosts killed, paused, cut off and replaced | 4 fails 5 times, and 5 fails 7 | 543 | 1.00% | 78 | 546 |

Checks 1, 2, 3, 6, 7, 8 and 10 held in all eight. A replaced host attached a quarter of a second after it started, and in the last run it took in 11 viewers
when another died.

## The bottleneck was the tree's shape

When 134 relays started within 200 ms, nearly all of a site ended up under one of them: two relays had 55 and 54 children.
Simulated relays have 2 Gbit/s and infinitely fast cores, so that costs them little. Here the busiest host sent up to 460 Mbit/s,
the tunnel's queue dropped packets, and the worst gaps came at a slide flip. Killing one hub cut off about 40% of the audience at once. Their
handshakes made the swarm hosts late too (210 ms at the median), so the 541 misses are partly the rig's.

8dbb4be spreads a site over several hubs: 12 with about 10 children each. Freezes fell to the flat fleet's level, and the extra hop costs 11 ms
of median delay and 300 ms at the p99 of joins. The hosts of the later runs were also faster (the swarm and the relays each used about 40% less CPU,
of which halved feedback explains some), so the two pairs of rows differ by more than the tree.

An orphaned relay attaches again 1.8 to 2.0 s after its parent dies, since it waits out its lease; its viewers have moved by then.

With a balanced tree nothing in Holdfast was near a limit. The encoder used 3% of a core, and sent less than with 40 relays. We stopped at 10,000
because more viewers would have tested the tunnel, which took 0.2 cores for each 190 Mbit/s.

## The violations

- **The third row was our mistake.** One host still ran a relay of the previous commit, whose feedback format differed, and it dropped an
  occasional viewer as malformed. All five violators that we traced had been released by that relay. We first suspected the repair code,
  since nearly all were on the lossiest link; we did not look further once the old relay was found.
- **The sixth and eighth rows are one bad host**, which was a relay in the first and a swarm in the second. As a relay, it heard one viewer's
  confirmations 1.1 s late, and later ones 3 s late, with no pause in its own process. As a swarm, it held all six violators, and 26 of the 48 worst gaps of two runs.
  For the two that we traced, pieces from one relay took 1.4 s to arrive while the swarm was at most 11 ms late. That is an outage that no note
  describes, so the checker is right to count it, and the fleet did as designed: it moved the viewer, and gave it a key. We did not
  add a note after the fact, or run again without the host.

## What the clocks allow

As started, 82 hosts were between 12 ms behind and 19 ms ahead of one reference. We stepped each to that reference before a run; by its end the worst
was 4 to 9 ms off, measured over a loaded path. Judged with no allowance, the second row shows 1,099 false violations of check 1 and 10 of check 3: a wired
viewer's confirmation reaches its relay in about 2 ms, which is less than the error. With 5 ms or more there are none.

So across hosts, "confirmed before it was sent" is judged only to within the allowance. A gate that opened a few milliseconds early would be missed from the
viewer's side. It would still be caught from the relay's own record, which is on one clock, and by the simulator and `trial`, where there is one clock.
Checksums, untouched gaps, joins, seats, key spacing and report rates never compare two clocks. Delay does, and is good to about 5 ms.
