# The root and the tree at 40, 200 and 1,000 relays

These runs are from before version 0.3.0, when a relay had one parent and the stream one version, so servers now send more.
See [A spare parent for every relay](spare-parent.md) and [The lab at 100,000 viewers](lab-at-scale.md).

The tree is there so that the encoder's work does not grow with the fleet. This measures whether it does, and what the extra hop costs.

## Method

`holdfast sim scenarios/tree-N.json --verbose`, at commit 951bb77, seed 1, 45 s. The three files differ only in the number of relays. They have
open-day's five sites (1 to 17 ms from the core) and its 500 Mbit/s encoder link, no faults, and 400 wired viewers, so that a viewer's link hides
nothing. Traffic counts IP and UDP headers. The delays from the encoder come from `holdfast dump`, for spine frames made after 10 s.

CPU is the real time spent in the encoder's part of the simulation: the root, the synthetic codec and queueing its packets. It leaves out system calls and
the sealing of packets, so it is a floor. It was taken once, on 32 busy vCPUs of AMD EPYC, and an earlier run gave 2.2, 0.9 and 1.0%.

| | 40 relays | 200 | 1,000 |
|---|---|---|---|
| the root's children; depth | 40; 1 | 12; 2 | 20; 2 |
| sent, Mbit/s | 84.5 | 23.5 | 39.1 |
| received, Mbit/s | 1.64 | 0.48 | 0.81 |
| reports a second | 381 | 123 | 201 |
| CPU, % of a core | 1.6 | 0.6 | 1.1 |
| made to first piece at a viewer, ms: median, p99 | 14.8, 88 | 11.8, 47 | 13.3, 68 |
| a 90 kB slide, made to confirmed, median ms | 130 | 79 | 99 |
| capture to display, ms: median, p99 | 35, 76 | 32, 74 | 33, 72 |
| worst gap, ms | 223 | 159 | 183 |
| checks that hold | 10 | 10 | 10 |

## What it shows

- The root's cost follows its children, about 2 Mbit/s and 10 reports a second each, and not the fleet. The most expensive fleet for it is the largest flat one.
- The guess was that the second hop would show in the delay. It does not here: the flat fleet is the slowest, because 40 copies of a large frame queue on the
  encoder's link for longer than a hop inside a site takes. So this table does not isolate the hop. On a 2 Gbit/s link a flat fleet would be quicker than it is here.
- The first run of `tree-40.json` failed check 5, with gaps of 555 ms on wired links. A join key went to 40 relays at 48 Mbit/s each, overflowed the 50 ms queue, and
  the senders' floor of 12 Mbit/s each kept it full. The standard scenarios could not show it: the flat ones have 2 Gbit/s, and open-day has a tree. Join keys between servers
  now give way when that shared queue grows.

## With the audience

`holdfast sim scenarios/open-day.json`, seed 1 only: 100,000 viewers, 1,000 relays, a billion recorded events. All were admitted in each run.

| cores | checks | root sent, Mbit/s | reports a second | delay p50, p99, ms | viewers with a gap over 250 ms | failover p99, ms |
|---|---|---|---|---|---|---|
| 83eaea9 | all ten | 90 | 194 | 141, 362 | 6.07% | 1,343 |
| ee7fcd0: more and smaller hubs, and a bounded chase for seats | 51 refusals break check 7 | 113 | 288 | 92, 348 | 0.56% | 637 |
| 9a31c2d, with the chase bounded by time alone | all ten | 113 | 288 | 92, 348 | 0.52% | 631 |

The refusals came from a fix. The fault search had found viewers redirected without end, so a chase was ended after five redirects or 1.5 s. When a site of 20,000 viewers moves at once, offers
go stale as they are made, and some viewers reached that bound with 28,000 seats free. No small fleet showed it. Now only time ends a chase, and a viewer that was watching has twice as long.

The table above this section is from before the hubs were made smaller, so at 1,000 relays the root now has more children than it shows.
