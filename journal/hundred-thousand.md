# 100,000 viewers on real hosts

**Problem.** The largest real run had been 10,000 viewers in one region. The targets for 100,000 were: no violation of checks 1, 2, 3, 9 or 10, nor of check 4's
rules on who may be counted; at most 1% of viewers with a raw gap over 400 ms; a first picture within 1.5 s at p99; and no more CPU or traffic at the root than at 10,000.

**Method.** `bench/fleet`, as in [the manual](../docs/load-test.md#a-large-test-on-many-hosts), on the hosts that are [described below](#runs-2-and-4-in-full). A rehearsal in network namespaces showed that a relay takes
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
