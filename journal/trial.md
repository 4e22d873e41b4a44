# The trial and the swarm

**Problem.** The simulator proves the cores. Something must prove the processes: real sockets, QUIC, signals and schedulers, in the
same worlds, with the same checker. The rig must need no hook in the product, and must not be what it measures.
Figures are from 32 vCPUs of AMD EPYC that were always running other work, with one run each.

## Where the link model sits

| option | why, or why not |
|---|---|
| `tc netem` in network namespaces | not built: it needs root and a queue for each viewer, and has no time-driven bursts. It would be a second model beside the simulator's. |
| A proxy process between swarm and relays | not built: every packet, about a million a second, would cross the kernel twice |
| A hook in the relay | not built: the cost of the rig would be charged to the relay, and shipped |
| **In the swarm, between each socket and QUIC** | one crossing; the simulator's own `ViewerLink` gives each packet's fate |

Links between servers are 14,000 packets a second, so there a proxy is cheap. It works as a NAT: each server has a public port on the
switch, and is seen by others only at that port. A tree therefore forms through the switch by itself, and the servers know nothing of it.
A stopped process's socket holds megabytes, where the format allows a paused server 256 KiB, so the switch and the swarm drop the rest.

Each connection has its own socket, as in a browser. A few shared sockets would save system calls, but reading is 5% of the profile, and
a rebind is then simply a new socket. The swarm and the simulator each had a copy of a viewer's life (hiding, reloading, a slow decoder)
for a few minutes; it is now `Spectator`, so that they cannot drift apart.

The swarm and the trial each run the scenario's schedule from the same seed, and act on their own part. Nothing passes between them but
the start time and which relay is the hub, so a swarm on a remote host is the same program as one in a trial.

## Roles that are found when an event fires

Which encoder leads matters only to the trial, which reads it from the encoders' records. The hub matters to both processes: the trial stops it, and
the swarm cuts it off from its viewers. If they chose differently, the run would hold a fault that nobody noted.

| option | verdict |
|---|---|
| Each reads the relays' records up to the same moment | not built: a lecture leaves 260 MB, and the fault would start late |
| Each asks the relays | not built: with two hubs of nearly equal size, they could get different answers |
| The switch counts who feeds whom | not built: it sees no viewers, so it cannot find the fullest |
| **The trial asks the relays' metrics in the 200 ms before, and writes the answer to the swarm's input** | chosen; on many hosts an operator's script can do the same |

The metrics are up to 250 ms old, so a trial can miss a change in the last half second.

An encoder's start counts in a restart's freeze. From `fork` to listening it takes 67 ms with the synthetic stream and 96 ms with AV1, at the median of
9 starts under a load average of 16. About 55 ms of that passes before any command starts, with over 200 shared libraries to load, most of them FFmpeg's.
It was left so, since the packaged service waits 1 s before it restarts. The other encoder's name is looked up in the background, so a slow name server adds nothing.

## The demo's standby

The demo's encoder used to run inside the demo, so that its fleet page could have buttons. It could not then be killed. Freezing its loop would have been a
pause and not a death, and making it the standby would have shown the wrong page. Both encoders are now child processes, and the demo forwards the
leader's page and adds the buttons. That took the last hook for the demo out of the servers.

## Making the swarm cheap

The profile is flat: 28% our code and the viewer core, 24% ngtcp2, 23% the kernel, 14% GnuTLS, 10% libc. Most of it is the first touch of
each viewer's memory. Pairs below ran side by side, with 300 viewers.

| change | swarm CPU s, before and after |
|---|---|
| Ask the link for a packet's fate on receipt, when no event can start before it gets there ([wrong, and removed](gaps-on-real-processes.md)); prefetch a packet on arrival | 21.9, 20.6 |
| A heap in huge pages, grown before the run | 22.2, 20.2 |
| Prefetch all due viewers before running any, and a viewer's link during its socket's read (two pairs) | 12.2, 11.6; 14.4, 14.1 |
| A thread for 50 viewers in place of 125 (two pairs; dropped) | 8.4, 9.9; 10.2, 12.0 |
| mimalloc as it comes, then with huge pages and no giving back (120,000 page faults, then 4,800) | 25.4, 23.0 |

Threads work in ticks of 1 ms and sleep outside `epoll`, since on loopback the sender pays for each wake-up, and that would be charged to
the relay. The lecture's 3,000 viewers took 10.5 cores at first. They take 7.7 at the peak (f81adbe), helped by a halving of the viewers' feedback.

Sending is 16% of the swarm's time, one system call for each packet, and receiving 5%. One idea is untried: a packet enters the link model when it is read, so a late
thread delays it twice. The kernel's receive time stamp would remove the first delay.

## What went wrong

- **The first slide flip froze everyone for 400 ms, and the checker blamed the fleet** (102 misses of check 5, and 63% of viewers over
  250 ms). The swarm's own lateness gauge pointed at itself, and later flips were harmless. Every thread had grown its heap by
  the size of a flip at once. With the heap and the descriptor table grown beforehand: no miss, and 0.33% over 250 ms.
- **That fix was undone within minutes** by a move to mimalloc, which ignores `mallopt`. Counting page faults showed it.
- **We blamed too few threads** for a run that was 42 s late in all. The threads had waited 27 s each for a core: Linux shares the CPU between
  sessions first, so one compiler beside the trial weighed as much as all its 42 processes, and `nice` changed nothing.
  Safety held in that run, as it should.
- **A flip is still the rig's limit.** 2,500 viewers each get about 130 packets within 50 ms. One thread handles its 125 viewers' share
  under 20 ms late, but 20 threads and 40 relays then want the whole machine. With other work running, the swarm was 111 to 258 ms late,
  and 0.3% to 31% of viewers saw a gap over 250 ms. On separate hosts it is 0.2% to 0.3% (`real-machines.md`). Trust a trial's freezes only when it
  prints no warning.

## Against the simulator

| scenario, seed 1 | checks in `trial` | bytes ratio, sim and trial | median delay ms, sim and trial |
|---|---|---|---|
| 100 viewers of the lecture for 25 s | not kept | 1.80, 1.83 | 65, 70 |
| 109 viewers with TCP, breaks, shared radios, slow decoders, leavers and most events | all ten | 1.70, 1.71 | 91, 99 |
| `lecture.json` (f81adbe) | all ten | 1.67, 1.68 | 67, 86 |
| `faults.json` (2d43c35) | all ten; failover p99 570 ms | 1.61 in trial | 91 in trial |
| `full-house.json` (05ce483) | all ten | 1.67 in trial | 89 in trial |

Bytes agree within 2%. Delay agrees within 10% for small audiences, and is 28% higher for 3,000. For wired viewers, in ms after capture,
median and p95:

| | first piece sent | confirmed | displayed |
|---|---|---|---|
| simulator | 14.0, 22.7 | 16.7, 28.8 | 29.4 |
| trial, 25 viewers a relay | 15.0, 23.3 | 19.0, 32.9 | 33.8 |
| trial, 75 viewers a relay | 18.2, 31.8 | 23.9, 48.2 | 42.8 |

A simulated node takes no time. A real relay, and a real swarm thread, serve their viewers one after another, and the swarm's ticks add about
1.5 ms to a round trip. Playout sits at the p95 of lateness, so it pays for the tail of that and not the mean. Separate hosts, with a real
network 2 ms long, gave 82 ms and later 77, so a busy machine is not the main cause.

The encoder starts about 0.9 s before a trial's time zero, and at zero in the simulator. Slide flips and the first key come that much
earlier. In the second row above a radio's rate fell just as a slide flipped in the simulator, which missed check 5 eight times; in the
trial the flip had already passed.
