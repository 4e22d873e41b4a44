# The lab at 100,000 viewers

**Problem.** `open-day.json` took 39 GB for 75 s, and the simulator refused more than 12 million viewer-seconds. Two things grew with a run's
length: the records, at 1.3 kB for each viewer and second, and the checker's 16-byte steps, at 2.7 kB. Five minutes of 100,000 viewers would
have needed about 100 GB for those alone.

## Options

| design | why not, or what it costs |
|---|---|
| Judge each event as it comes | Every check would become a state machine. A gap's verdict depends on faults that are noted later and on which parent fed whom, and real hosts' logs arrive afterwards anyway. Not built. |
| Spill the steps to disk, sorted by viewer | One pass, but three times the disk: 65 GB beside the records' 32. Not built. |
| Spill the records, count the steps in a first scan, and read the logs again for each shard of viewers | Chosen. No check changed. |

A shard is 400 million steps, and its viewers are neighbours by home relay, so most logs are skipped for most shards. Readers give each block's pages
back, or the mapped records would count as the process's memory. A simulation keeps its first 1 GiB in memory, so the tests and the search touch no disk.

The second reading costs time even when there is one shard: 10,000 viewers for 70 s took 13.3 CPU s to check, against 8.9, and 1.4 GB against 2.0. That is 1% of
the simulation, so we kept one path and no shortcut for small runs.

**The same verdicts.** The JSON reports before and after (f58c04b, e29ef6d) were identical byte for byte for search seeds 5001 to 5300, with every block spilled and shards of 20,000
steps, and for that run of 10,000 viewers, which fails three checks. The hand-built records of `tests/check` now run with each viewer in a shard of its own.

## What is left in memory

We had guessed that the relays' caches would be next. heaptrack, on 1,000 viewers and 10 relays, shows otherwise. None of these grows with the run.

| at the peak | MB |
|---|---|
| frames that viewers are assembling or have queued; a slide flip puts one of 90 kB in every viewer at once | 153 |
| the servers' cached frames, and the parity made for them | 62 |
| packets in flight | 28 |
| all | 278 |

The checker still keeps each relay's reports and sessions for the whole run, by our estimate 2 kB for each relay and second.

## A day that is never quiet

`never-quiet.json` was tuned at a tenth of its size and for 70 s, with the full rate of faults on servers. Seed 1:

| | violations of checks 4, 5, 8 | viewers with a raw gap over 250 ms | delay p99, ms | failover p99, ms |
|---|---|---|---|---|
| at first | 24, 1, 21 | 5.37% | 458 | 517 |
| relays offer near relays first | 11, 4, 9 | 0.68% | 353 | 361 |
| and a viewer replaces a far spare; its first contacts are near | 0, 2, 0 | 2.83% | 296 | 201 |

Every violator that we traced in the first two rows had failed over to another region and stayed there, up to 250 ms further away. Offers were drawn from the whole
fleet, which no scenario with sites a few ms apart could show. An offer now carries its relay's site and round trip to the root. Another site
is near if the two round trips add up to 30 ms at most, so such fleets still spread their spares over all sites. The last offer of each list is a far one, for when a whole region is lost.

That left the connection that loses a join's race, which became the spare for good wherever it led. The lab's viewers also started with three contacts from anywhere, and
now get them in the order that `/join` gives. The two changes were measured together. The third row's longest raw gaps but one are at the encoder's takeover, just over 250 ms.

The last two violations were a key that should not have been needed: a relay vouched for a viewer just as the viewer changed its second seat, and the word was spent on the seat that it left.

A viewer that does land in another region still stays there.

**Where it stands.** The scenario has not been run at its full length, which would take about 7 CPU hours and 32 GB of disk. So neither "five minutes in 32 GB" nor "every check on three seeds" is shown.

| run | checks | peak memory |
|---|---|---|
| a tenth, 70 s, seeds 1 to 3, just after 995d095 | seeds 2 and 3 hold all twelve; seed 1 fails check 5 twice | about 3 GB |
| 100,000 viewers, 60 s, seed 1, at 44644bb | check 5 fails once; no raw gap is over 315 ms | 28 GB, of which checking added 0.1 |

All three violations are a key sent to a viewer on TCP. The two that we traced follow a pause of its relay for 1 s: one gave the relay up 0.65 s after it woke, and the other had just failed over to it.
The large run took 28 minutes on 8 threads of a busy machine. Its memory rose in steps, from 20 GB to 28 in its second half. We take those for slide flips and the takeover, but only a longer run can show that it then stays level.

## A million viewers

`tree-10000.json` has 10,000 relays with two viewers each, and frames a quarter of the lecture's size. Seed 1 held all twelve checks, in 208 s on 8 threads and 22 GB.
Every relay had attached within 0.7 s. One thing does not scale evenly: a hub counts at most 64 children, but
spares gather on a few hubs, and the busiest fed 256 relays.

That was release 0.3.0, which sent every version of a capture between servers. It held through the death of a hub with no gap over 110 ms. The last column is worked out on paper.

| | simulated | for 1,000,000 viewers of the lecture |
|---|---|---|
| relays | 10,000, of which 412 feed others | the same, at 100 viewers each |
| hops from the encoder | 109 relays at one, 5,844 at two, 4,047 at three | the same |
| the encoders send | 159 Mbit/s | about 640 Mbit/s, and about 1 Gbit/s while people join |
| reports a second at the encoder | 1,039 | the same, since they do not depend on viewers |
| the busiest hub feeds | 256 relays, most as their spare | 2.6 Gbit/s |
| between servers, in all | | 200 Gbit/s |
| to viewers, in all | | 2.3 Tbit/s on average |

So the encoder needs a 2 Gbit/s link and any relay may need 3 Gbit/s for other relays. With 1,000 viewers on each relay, the tree is a tenth of this size.
The tree has since been [bounded](hundred-thousand.md#a-bounded-tree).

The first try spent a minute opening files, since each of 8,600 logs tried the names of all before it.

## Judging a run on many hosts

We had planned to judge each host's records on that host, and merge the verdicts. But a viewer that fails over leaves events on three hosts, and a declaration
cites reports through hubs on others, so checks 1, 3 and 4 would have gone unjudged exactly where faults happen. The records are gathered on one host instead, and judged in shards there.

## The simulator's speed in release 0.2.0

That release had no spares. Each is one run of
`holdfast sim FILE --threads N`, checking included, on a VM with 32 vCPUs of AMD EPYC (Zen 5) and Debian 12, with those cores to itself.

| scenario | viewers, relays | simulated | threads | took |
|---|---|---|---|---|
| `lecture.json` | 3,000, 40 | 100 s | 8 | 13 s |
| `open-day.json` | 100,000, 1,000 | 75 s | 24 | 3 min 19 s |
