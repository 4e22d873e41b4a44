# Real machines

These runs are of version 0.2.0 and earlier, which had ten checks and no spares. [A second checker](independent-check.md) has runs of
version 0.3.0 on separate hosts.

**Problem.** On one machine every process shares a clock, a kernel and a loopback with no MTU to speak of, and a slide flip needs more cores
than there are. We wanted to know what changes with a host for each relay, and what stops the fleet on the way to 10,000 viewers.

**Method.** As in `docs/load-test.md` at commit ee2a1f2, which has the full figures of 1e7ecc0. Virtual machines with 2 vCPUs of AMD EPYC, joined by a user-space tunnel
at MTU 1500 with a round trip of 1 to 2 ms when idle. The scenario's links were modelled on top of that. In the 40-relay runs, faults were applied to
whole hosts, and their times were taken from gaps in a heartbeat that each host sent every 10 ms, not from Holdfast's records. In the tree they were signals
to one process, timed on its host. Records were in `/dev/shm`, which these power losses did not clear, so no log lost its end.

For 1e7ecc0 the heartbeat also watched the rig, so that a violation could be laid to a host or to Holdfast. Each host logged its own pauses over 30 ms, and
pinged the encoder's host ten times a second; each relay host pinged every viewer host two to four times a second, and logged lost echoes and those over 100 ms.
A host that was to be cut off pinged every 10 or 20 ms, and got one note for each peer. The script that turns these logs into notes and a clock error was written
before the runs, and notes only the planned faults. The servers started 15 s before the run, which puts a slide flip inside the join storm.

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
| just before 1e7ecc0 | a rehearsal: 150 on 4, with the same kinds of fault | 9 fails 3 times | 214 | 0 | 76 | 645 |
| 1e7ecc0 | 3,000 on 40 | all ten | 220 | 0 | 75 | |
| 1e7ecc0 | the same, with hosts killed, paused, cut off and replaced | all ten | 231 | 0 | 76 | 518 |
| 1e7ecc0 | 10,000 on 134, with one inner relay killed and one paused | all ten | 374 | 2.14% | 87 | 1,692 |

Checks 1, 2, 3, 6, 7, 8 and 10 held in all twelve. A replaced host attached within a quarter of a second of starting, and in the eighth run it took in 11 viewers
when another died. That was not repeated at 1e7ecc0: the replacement delayed the third power loss until after the run's end, and the new host seated nobody.
A first start of the last run was abandoned before any viewer joined, since our script reached the hosts too late to start the encoder.

The other figures of 504d60d, with seed 1:

| | 3,000 | with faults | 10,000 | with faults |
|---|---|---|---|---|
| length, s | 100 | 210 | 100 | 130 |
| delay p99, ms | 340 | 341 | 353 | 366 |
| join p99, ms | 944 | 949 | 1,239 | 1,249 |
| failover max, ms | | 582 | | 892 |
| bytes ratio | 1.67 | 1.62 | 1.67 | 1.64 |
| relay CPU s, in all | 408 | | 1,489 | |
| relays' output from 86 to 100 s, Gbit/s | 8.0 | | 26.9 | |
| the encoder's output then, Mbit/s | 102 | | 31 | |
| reports a second at the encoder | 379 | 375 | 114 | 113 |
| `--clock-error-ms` | 10 | 15 | 10 | 10 |

CPU does not compare between the two commits. At 1e7ecc0 the lecture's relays used 1.7 times as much, but so did the rest of each host, which is mostly the tunnel:
0.34 cores for each 190 Mbit/s at the median, against 0.2. In the tree a relay's byte cost 1.7 times as much again, and the rest's 1.2 times. We did not run both commits on
the same hosts, so a real rise is not ruled out.

## The bottleneck was the tree's shape

When 134 relays started within 200 ms, nearly all of a site ended up under one of them: two relays had 55 and 54 children.
Simulated relays have 2 Gbit/s and infinitely fast cores, so that costs them little. Here the busiest host sent up to 460 Mbit/s,
the tunnel's queue dropped packets, and the worst gaps came at a slide flip. Killing one hub cut off about 40% of the audience at once. Their
handshakes made the swarm hosts late too (210 ms at the median), so the 541 misses are partly the rig's.

8dbb4be spreads a site over several hubs: 12 with about 10 children each. Freezes fell to the flat fleet's level, and the extra hop costs 11 ms
of median delay and 300 ms at the p99 of joins. The hosts of the later runs were also faster (the swarm and the relays each used about 40% less CPU,
of which halved feedback explains some), so the two pairs of rows differ by more than the tree.

With a balanced tree nothing in Holdfast was near a limit: the busiest relay host used 1 of its 2 cores, a third of that for the tunnel. The encoder used 3% of a core, and sent less than with 40 relays. We stopped at 10,000
because more viewers would have tested the tunnel, which took 0.2 cores for each 190 Mbit/s.

## Losing an inner relay

At 504d60d an orphaned relay attached again 1.8 to 2.0 s after its parent died, and its viewers had moved by then. At 1e7ecc0 the 11 orphans logged that they were cut off after
0.5 to 0.7 s, and attached again after 1.6 to 1.85 s. Their viewers stayed, since a viewer is patient with a relay that is cut off: a pause of the encoder looks the same.

| | viewers | longest raw gap, median | with a gap over 1 s |
|---|---|---|---|
| on the killed relay | 111 | 0.34 s | 27 |
| on its 11 children | 1,057 | 1.55 s | 1,056 |
| on the paused relay | 58 | 0.39 s | 24 |
| on its 11 children | 690 | 1.58 s | 690 |

All 27 had taken their new seat at an orphan, which admitted them before it knew that it was cut off. That is why the failover p99 is twice the earlier one.
The worst, 2,131 ms, also had an outage of 723 ms on its own link. No check fails, since the time is blocked, and no figure of the report shows the second and fourth rows: we
took them from `holdfast dump`. We did not measure those rows at 504d60d. Not tried: steering a viewer away from the children of the relay that it has just lost.

The eight worst net gaps that check 5 judged in that run were all at slide flips.

## The violations

- **The third row was our mistake.** One host still ran a relay of the previous commit, whose feedback format differed, and it dropped an
  occasional viewer as malformed. All five violators that we traced had been released by that relay. We first suspected the repair code,
  since nearly all were on the lossiest link; we did not look further once the old relay was found.
- **The sixth and eighth rows are one bad host**, which was a relay in the first and a swarm in the second. As a relay, it heard one viewer's
  confirmations 1.1 s late, and later ones 3 s late, with no pause in its own process. As a swarm, it held all six violators, and 26 of the 48 worst gaps of two runs.
  For the two that we traced, pieces from one relay took 1.4 s to arrive while the swarm was at most 11 ms late. That is an outage that no note
  describes, so the checker is right to count it, and the fleet did as designed: it moved the viewer, and gave it a key. We did not
  add a note after the fact, or run again without the host.
- **The rehearsal** had faults inside `key_free_s`, and the viewers that they moved were owed keys. In the full runs every fault came after it.
- **At 1e7ecc0 there were none, and no bad host.** Outside the planned faults no echo took over 100 ms and no host paused for over 42 ms. So these runs
  do not show what that commit does on a host like the one above.

## What the clocks allow

As started, 82 hosts were between 12 ms behind and 19 ms ahead of one reference. We stepped each to that reference before a run; by its end the worst
was 4 to 9 ms off, measured over a loaded path. Judged with no allowance, the second row shows 1,099 false violations of check 1 and 10 of check 3: a wired
viewer's confirmation reaches its relay in about 2 ms, which is less than the error. With 5 ms or more there are none.

So across hosts, "confirmed before it was sent" is judged only to within the allowance. A gate that opened a few milliseconds early would be missed from the
viewer's side. It would still be caught from the relay's own record, which is on one clock, and by the simulator and `trial`, where there is one clock.
Checksums, untouched gaps, joins, seats, key spacing and report rates never compare two clocks. Delay does, and is good to about 5 ms.

At 1e7ecc0 each host was stepped to the encoder's clock, and its offset was then read every 10 s from the quickest echo, whose round trip was at most 1.6 ms. The allowance
was the spread of all those readings, each widened by half its round trip: 7, 12 and 9 ms, mostly drift. With no allowance the three runs show 34, 1,322 and 971 violations of
check 1, and 101, 255 and 90 of check 3.
