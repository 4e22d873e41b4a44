# Viewers in modelled time

A simulated viewer cost over twice what its relay does. So every large test measured the swarm: its threads ran late, the relays took that for queues, and stopped sending batches.
Each viewer also had three sockets, and a host allows some 20,000 files and 28,000 ports. **The aim was 0.35 of the CPU. It is missed.** [The figures](#figures) are below.

## The design

| part | what it does | why nothing is kinder |
|---|---|---|
| a lean session (`quic/client_session.cpp`) | Once messages flow, the relay's own packet code takes ngtcp2's place. | It sends as many packets as the library, within 5%. It has no congestion window, which is why fault tests stay in real time. |
| shared ports (`swarm/port_pool.cpp`) | A thread reads a few sockets, with the kernel's stamps. | A relay sees each connection at its own address. With one address it would put two viewers' packets in one batch. |
| trailing | A viewer's clock may be half its round trip behind, since nothing that it sends can arrive sooner. | Each step is taken at its own time. What it sends leaves at the next tick of 4 ms, and never early. |
| running ahead | A batch is run through the link and the core while it is still in the cache. | A link keeps order, so no later packet could have come first. It stops short of the next fault, and for a WebSocket. |
| resting | Pictures and sound that fall due are shown at the next visit, with their own times. | The core says until when it will send nothing. |
| one gate for both kinds | A packet joins the relay's queue as it stands, and its wait counts from its stamp. | The rate and the depth bind all. No wait is counted from before the end of the last queue of over 4 ms. |

The viewers of a shared link go on together, a step at a time, and neither trail nor run ahead. A group is drawn into real time whole.

## What each change gained

These are single runs of `bench/relay/viewer_cost.py --seconds 30 --scale 0.6`, on five vCPUs of a Xeon at a load of 40 to 100. Each includes the 5% in real time. Steps under a tenth are within the noise.

| each added to the last | µs for a viewer-second |
|---|---|
| 0.7.0 | 2,222, 1,917 |
| lean, shared ports, trailing, ticks of 2 ms | 1,256, 1,147 |
| ticks of 4 ms, sends in one call, a delay line that is mostly a queue | 1,141 |
| resting | 1,090 |
| running ahead | 952 |
| memory fetched a few viewers ahead | 0.95 and 0.92 times, side by side with `--slides` |

## What went wrong

- **The first version was kinder.** Its pictures were uneven 0.3% of the time, against 1.5% in real time. A replay shows a frame every 50 ms, which is just even. On a grid of exactly 1 ms it stayed so, while a real sleep overshoots. Steps of 1.07 ms gave 1.42% and 1.50%.
- **Four ports were too few.** In `lecture.json` a page turn overflowed their buffers. The pool now opens ports until their buffers come to 128 MB, and the swarm tells of any overflow.
- **The first gate could be kinder.** A thread that was 60 ms late found the queue drained, and its packets left beside those that had filled it: twice the rate, with no loss.
- We had guessed that fewer visits would be enough. Resting and the longer tick gained little, since the cost follows the packets.
- A queue that meets packets by their stamps drops all those of a thread that is 50 ms late. It was not built.

## Figures

These are `bench/relay/viewer_cost.py scenarios/lecture.json`, in turn on an idle VM with 32 vCPUs of AMD EPYC, on seeds 9200 to 9202. **A viewer costs 0.48 of what it did.** All checks held.

| | 0.7.0 | 615a6df7 | its 151 in real time |
|---|---|---|---|
| a viewer, µs for a second | 2,496, 2,814, 2,722 | 1,268, 1,378, 1,297 | |
| its relay | 1,039, 1,158, 1,125 | 1,048, 1,138, 1,083 | |
| the swarm's memory, MB | 3,169 | 1,115 | |
| freezes | 0, 0, 0 | **1, 1, 1** | 0, 0, 0 |
| worst gap, ms | 140, 147, 137 | **208, 196, 188** | 96, 97, 134 |
| uneven, % | 0.58, 0.60, 0.58 | 0.72, 0.73, 0.71 | 0.57, 0.51, 0.56 |
| bytes | 1.696, 1.699, 1.700 | 1.706, 1.706, 1.708 | 1.707, 1.697, 1.692 |

At this size modelled time is a little harsher. Its threads of 500 viewers were up to 66 ms late, which is the likely cause. Smaller threads have not been tried.

With 400 viewers both kinds show the same. These ran side by side on the busy Xeon, as `viewer_cost.py --seconds 35 --scale 0.4`, with seeds 41 and 42, and then 43 and 44 with `--slides`.

| | real | modelled |
|---|---|---|
| freezes | none | none |
| gap p99.9, ms | 55, 54, 51, 51 | 51, 54, 50, 50 |
| uneven, % | 1.19, 1.19, 0.71, 0.73 | 1.22, 1.24, 0.74, 0.81 |
| first picture p50, ms | 385, 388, 259, 269 | 393, 391, 269, 274 |
| bytes | 1.975, 1.982, 2.253, 2.260 | 1.975, 1.983, 2.259, 2.266 |
| sends of the relay and the viewers in 20 s, thousands | 568, 570, 710, 706 | 586, 581, 723, 721 |
| the relay, µs for a viewer-second | 471, 533, 452, 468 | 456, 515, 437, 460 |
| a viewer | 1,891, 2,116, 1,790, 1,815 | 879, 973, 877, 908 |

So a relay is about 3% cheaper beside modelled viewers. Compare two relays only with viewers of one kind.

**The largest scenarios do not yet fit 32 cores.** These are one run each of f7b03240 on that VM, with no profile in the relay.

| | what happened |
|---|---|
| `town-hall.json` | 10,220 viewers took 15.7 cores. The machine was full at about 12,000, and the swarm then ran out of its 20,000 files. |
| `dense-campus.json` | It ran to its end in 5 GB, and failed seven checks. The swarm took 986 CPU s, the relays 991 and the encoders 767. At most 5,450 were seen watching. |

## What is next

The profile is flat. The kernel has 38%, mostly for some 50 packets a second that each viewer sends. That alone is 0.2 of the old cost, and those in real time are 0.06.
ACKs that ride on feedback would save two fifths of those packets, but browsers send them apart, so the relay would look cheaper than it is.
About a quarter is first touches of memory. Fetching some of it early won under a tenth, and a viewer whose state lay in one block could be fetched whole. The lab could also be compiled by a profile, as the relay is.
