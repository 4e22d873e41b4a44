# The cost of a relay

The aims were 1,000 viewers on one core, 200 kB each, twice MediaMTX's bits for a core, and 3.2 times the
viewers on four threads. The first three are met. The last was missed at first, with 2.3 times, and is met
now that a relay measures its own seats: see [Shards](#shards). Today's figures are in
[docs/capacity.md](../docs/capacity.md).

## The transport alone

`door_bench` sends 1,000 viewers 8 pieces 30 times a second, at 2% loss. These runs were made in turn, three
each, on a Zen 5 VM that had other work.

| design | commit | µs a packet | where the time went |
|---|---|---|---|
| ngtcp2 for every packet | bc76b9a | over 4.2: the core was full | kernel 43%, ngtcp2 32%, GnuTLS 16% |
| our own 1-RTT packets, sealed by GnuTLS | 6532e14 | 2.8-3.0 | kernel 49%, GnuTLS 36%, ours 13% |
| the same, sealed by Intel's IPsec library | d20b233 | 2.2-2.4 | kernel 61%, AES 11%, ours 24% |

The first row settled it: the transport alone took the whole budget. [transport.md](transport.md) has what the
second design gave up. An earlier probe had put GnuTLS at 0.29 µs a packet, and here it took about 1.1. The
likely cause is that with a thousand connections each burst meets its keys cold, behind several
pointers. The IPsec library lets the keys lie inside the connection, and has 512-bit AES where the processor
does. It is for x86-64 only, so GnuTLS stays for the rest; the tests pass with both.

Three small things mattered too:

- **One size in a burst.** The kernel takes a batch only if its packets are equally long. Padding the others by
  the length of the first one's ACK, some 8 bytes, took the mean batch from 4.1 packets to 8.0.
- **Not waking for each packet.** Keeping the loop's rounds 1 ms apart, on both ends, took 16% off at 500
  viewers. At 1,000 viewers in a whole relay, 2 ms took another 9% (0.66, 0.69 and 0.77 cores, against 0.75,
  0.77 and 0.82). The spacing now grows from 1 ms to 2 with the audience.
- **The wildcard.** A relay that listens on every address looks up, for each packet, the one that its peer wrote
  to. The benchmarks listen on loopback, and so missed it. With `door_bench` changed to a wildcard, at 3 pieces a
  frame, a tree took 7% of the profile and a hash table takes 3%.

## The whole relay

A profile of `one-relay.json` on a saturated core:

| part | share |
|---|---|
| sending, in the kernel | 35%, of which 16 is loopback delivering to the viewer's socket |
| receiving, in the kernel | 8% |
| the relay core | 27% |
| our QUIC, and the door | 15% |
| AES | 9% |
| the C library, and records | 6% |

The wrong guess was that cost follows bytes. It follows events. In that run a viewer was sent about 45 batches a
second and sent 80 packets back, and a still screen, with a tenth of the bytes, cost three quarters as much.
No function took over 6%, and the largest were first touches of a viewer's state.

That looked like cache misses, so three cures were tried. None showed a gain, but runs in turn were too noisy
to show one of a few percent: see [Waiting for memory](#waiting-for-memory).

| tried | cores for 1,000 viewers, three runs | |
|---|---|---|
| nothing | 0.74, 0.76, 0.82 | |
| prefetch a connection's keys, a batch ahead | 0.73, 0.86, 0.87 | no gain |
| and keep each seat in one piece, in a flat map, prefetched | 0.75, 0.77, 0.82 | no gain |
| huge pages, mimalloc or jemalloc, by preloading | 0% to 7% less, at 600 viewers on a busy machine | within the noise |

What would help next is fewer events: fewer feedback messages, and ACKs that ride on them.

## Threads

| design | for | against |
|---|---|---|
| a relay core for each thread, each with a port and an id, as children of the first | scales without limit | operators open N ports; seat limits, tickets, drains and records are split; balancing needs redirects. It is what running N processes already gives |
| one relay core, with the transport spread over threads | one port, one id, and nothing else changes | the core's thread is a ceiling |

The second was built, and the first was not. A filter in the kernel picks a socket by the first byte of the
connection id, which the server copies from the client's, so a viewer stays on its thread when a NAT moves it.

It failed at first in a way that averages hid. With no thread over 71% busy, 1,800 viewers on two threads and
3,200 on four froze for 1.4 to 1.5 s. The core can cut a burst faster than a thread can send it. On one thread
it simply runs slower. With a queue between them it saw late answers, which is what a slow and lossy link
looks like, and it answers those with more pieces. Once it waited for a thread that was 2,048 messages behind, the
same runs held all ten checks, with freezes of 386 and 468 ms.

That wait counts as work when admission measures the CPU, and so 3,850 viewers were cut to 2,894 with no thread
over 43% busy. It looked like a mistake, and commit c5fbad2 counted the wait as idle. Then 3,500, 3,850 and
4,200 were all admitted, and froze for 0.7 to 1.1 s. The wait is the best sign that bursts no longer fit, so
the change was reverted.

**The miss.** One thread held every check with 1,300 viewers and four with 3,200, in runs of 26 s. By mean load
four would reach about 3.2 times one: the busiest thread was at 0.48 for 3,200 viewers, and a lone thread at
0.47 for 1,000. But the limit is a slide flip.

The first guess was that a flip is nearly all sending, so that the first thread should take a share of the viewers
(`kRelayWork` in `steering.cpp`). One profile of 2,600 viewers on a busy machine says otherwise: in the busiest
spans of 50 ms the first thread used 0.61 to 0.65 of a core, and the others 0.43 to 0.60. So the core's own work is
what to cut. In a profile of 1,500 viewers its largest item, at a tenth, was finding a connection in `Audience`.

## Waiting for memory

Two programs now run at the same time on separate cores, which they swap from run to run, with a flip every 2 s.
The figure is CPU time over 6 s, at 1,300 to 1,500 viewers on four threads. The VM was a Zen 5 with a load of 14
to 50. Two copies of one program differed by up to 7%, but the first thread's time over that of the others by
only 2%, so each change, which touches one side, is judged by that ratio. Three runs each:

| change | side | its time | kept |
|---|---|---|---|
| `Audience` finds connections in a flat map | first thread | 5% to 11% less | yes |
| a seat lies inside its connection, and both are prefetched whole | first thread | 10% to 13% less | yes |
| a packet's keys are prefetched whole | the others | 3% to 6% less | yes |
| huge pages (`MIMALLOC_LARGE_OS_PAGES=1`) | first thread | 10% less | no: 2.5% of the whole, and it must be set before the process starts |
| a sender's log is prefetched | first thread | 3% to 6% less | no: 1% of the whole |
| the next seat to be served is prefetched | first thread | 2% less | no |
| pieces cross to a thread once, and not once a batch | both | no change | no |

The last looked certain, since copying was a tenth of the first thread's profile. The copies went, and the time did
not. With the first thread lighter, it takes more of the viewers (`kRelayWork`, from 110 to 72). In all, four
threads used 7% to 10% less in four runs. One thread with 900 viewers used 4%, 4% and 7% less, and once 11% more.
What remains is flat: the kernel has 58% of one thread, and no function has 6%.

## How far ahead the core may run

Cutting the core's work was the wrong guess too. With 3,200 viewers a profile showed no peak at a flip: the first
thread stayed near 0.55 and the others near 0.42, while viewers froze. A flat line below a full core is a throttle.
Timing the wait for the sending threads showed that it took a fifth to a third of the first thread, even between
flips. Each frame is a burst of tens of thousands of pieces, so with room for only 2,048 the core stood idle while
they were sent, and heard no feedback. Admission counted that as load.

Runs of 24 s on four threads, in turn, at loads of 6 to 31:

| viewers | messages ahead | time spent waiting | longest freeze, ms | delay p50, ms |
|---|---|---|---|---|
| 3,200 | 2,048 | 21%, 20% | 331, 322 | 111, 99 |
| 3,200 | 8,192 | 1%, 1% | 314, 278 | 100, 89 |
| 3,200 | 32,768 | 0, 0 | 603, 379 | 252, 121 |
| 4,400 | 2,048 | 24%, 29% | 502 with half refused, 400 | 129, 240 |
| 4,400 | 8,192 | 3%, 4% | 360, 314 | 141, 111 |

8,192 was kept. 32,768 was worse, probably for the reason that no limit was. Letting a busy thread skip its pause
between rounds left the wait as it was at 2,048, and made no clear difference at 8,192. With all these changes, 3,200
viewers on four threads for 70 s held every check in the one run made. On that busy VM one thread held 1,700 viewers
and not 2,200, and four held 4,400 and refused many of 5,400.

On a quiet Zen 5 VM one thread held 2,300 and four 5,200. The ladder for one thread had been meant to end at 2,100, which held, so
it was extended until a run failed; so was that for video. Meeting the aim would take 7,400 on four threads, but at 6,000 the swarm
already used 18 cores and ran 276 ms late, with no thread of the relay over 52% busy. Settling it needs viewers on other hosts.
The rungs that the manual leaves out: 1,700 and 2,100 viewers held (freezes of 311 and 343 ms); with video, 900, 1,100 and 1,200
held (0.71, 0.75 and 0.75 cores), and 1,500 failed check 8.

## Shards

The aim was 3.5 times the viewers with 4 cores and 6.5 with 8, and the guess was that the first thread stood in the way.

| design | verdict |
|---|---|
| a whole relay core for each thread, fed in memory, behind one id | not built. Seats that are taken over, the order of the records, admission and the egress limit would each need a protocol between the cores |
| shards under a reader-writer lock | not built. The stream changes about every millisecond, so the writer would stop all readers as often as a barrier does |
| shards in step: commits 556a2de and 6414081 | built, measured and taken out |
| one relay core, with the transport on all threads | kept |

In the third, each thread received, planned and sent for its own seats, twice in each round of the loop, and whatever concerns the whole relay
happened in between. So admission, membership and the log needed no change, and the mailboxes went. The tests of the cores ran on three shards, and a trial under
ThreadSanitizer, with reloads and lost decoders, found no race. It was right, and it was slower.

Runs of 22 s on an idle VM with 32 vCPUs, one each. More viewers ask than are admitted, so the count is the relay's own measure of its CPU.

| design | threads | asked | admitted | cores | loop busy | viewers for a core's time | longest freeze |
|---|---|---|---|---|---|---|---|
| kept | 1 | 900 | 648 | 0.62 | 0.63 | 1,046 | 318 ms |
| shards | 1 | 900 | 690 | 0.62 | 0.63 | 1,116 | 319 ms |
| kept | 4 | 3,600 | 2,356 | 2.44 | 0.68 | 968 | 340 ms |
| shards | 4 | 3,600 | 1,639 | 1.69 | 0.59 | 968 | 284 ms |
| kept | 4 | 6,000 | 2,534 | 2.60 | 0.69 | 976 | 348 ms |
| shards | 4 | 6,000 | 1,705 | 1.83 | 0.63 | 929 | 283 ms |

Two guesses were wrong. The mailboxes cost nothing that shards save: a viewer takes the same CPU in both. And with four threads the first was not the
limit, since the busiest was within a tenth of the mean. The kept design seats 3.6 and 3.9 times what one thread does, or 3.4 and 3.7 times the better
of the single runs. The 2.3 times above measured something else, the audience at which a check first failed, with the swarm at its own limit.

Shards lost because a round lasts as long as its slowest thread, plus the time to wake the others. Their threads worked for 0.42 to 0.46 of the time while
the loop was busy for 0.6. The two causes were not told apart. On a loaded machine the first version seated 1,073 against 1,610, and letting a thread take the shard of one that had not
woken did not close the gap.

**The miss.** Eight threads were not measured: the one attempt, with 7,200 viewers, ended at once for both designs, and its message was not kept. The relay core is over
a quarter of the work, so the kept design cannot pass about 4 times. To go further, shards must run free of one another, each with its own copy of the
cache's index, and tell the first thread only of hellos and holdings.

## Counting events

The aims were 0.28 of a core for the 1,000 viewers of `one-relay.json`, and 1,500 viewers of a 3.27 Mbit/s source on a core with batches split. Both are
missed: about 0.41 with huge pages, by the 0.44 that was measured without, and 390 in one run on a busy machine.

A profile of 500 viewers is as flat as before: the kernel has 49%, our code 38% and AES 7%, and no function has 5%. So the events were counted.

| for each viewer, each second | count |
|---|---|
| packets sent | 250 to 290 |
| in bursts of new pieces | 41 to 45 |
| in repairs, notices and keep-alives | 3, 1 and 5 |
| feedback received | 32 |
| bare QUIC ACKs received | 32 |
| QUIC timers that found nothing to do | 16 |

A third less would take fewer events, and the large rows are not the relay's to cut. Browsers choose when to acknowledge, Firefox limits a burst to 8
packets, and the gate waits for the feedback. The timers are about 3% of the profile, and were left. With batches split, 1,500 viewers are about 800,000 packets
a second, or 1.2 µs for each, where 0.2.0 took about 2.4 on a quieter machine, most of the difference from the unsplit case being loopback's delivery.

Huge pages had been set aside as too small a gain. In two pairs on the idle VM they gave 6% and 8% more viewers for a core's time, and they won three of four pairs on a
busy one. The package's unit now sets them.

Side by side with 0.2.0, 400 viewers on one relay took 0.33, 0.28 and 0.38 cores against 0.32, 0.29 and 0.28. Those viewers have no second relay. With four relays and
so with spares, 300 viewers took 18.2 and 16.5 s of CPU against 16.2 and 13.7 s. That is 12% and 20% more, at the edge of the 20% allowed, and it includes
every other change since. The whole of `lecture.json` was not compared.

## Two thirds of 0.3.0

The aim was that a viewer of `one-relay.json` takes two thirds of the CPU that it takes on 0.3.0 (b9402d4). **It is missed: the cost is the same, or a little more.**

| machine | method | 0.3.0, µs for a viewer's second | now | ratio |
|---|---|---|---|---|
| Zen 3, idle | in turn, 42 s, 757 to 894 admitted, at f3707b2 | 615, 657, 589 | 740, 686, 628 | 1.20, 1.04, 1.07 |
| Zen 5, load 12 | at once, 35 s, 500 viewers, at 50142dd | 492 | 483 | 0.98 |
| Zen 5, beside a large simulation | the same, at 401dd74 | 1,126, 1,079, 1,182 | 1,105, 1,070, 1,189 | 0.98, 0.99, 1.01 |

The guess was that a playout budget would allow fewer events. It does not, because the gate still needs each frame confirmed at once. A profile of 500 viewers:

| part | share |
|---|---|
| sending, in the kernel: 46 batches a second for each viewer | 46%, of which 22 is loopback's delivery |
| receiving, in the kernel | 8% |
| sleeping and waking, 570 times a second in all | 3% |
| our QUIC | about 13% |
| AES | 5% |
| the relay core, with its allocations and records | about 25% |

System calls are already few, at 7 a second for each viewer, and the kernel's cost is for each batch. These were tried, each at the same time as the unchanged program:

| change | CPU | price | kept |
|---|---|---|---|
| rounds of 4 ms, in place of 1.5 (one run) | 4% less | delay p99 from 471 to 528 ms | no |
| rounds of 8 ms (one run) | 4% less | delay p99 from 454 to 1,212 ms, and twice the uneven time | no |
| deadlines in an array, in place of a heap (fe457f3) | from 2% less to 3% more in six runs; with four relays, and so with idle spares, 2% to 7% less in three | none, and a timer goes | yes |
| that, and bursts of 16 packets in place of 8 | 5% to 8% less in three runs | Firefox drops datagrams in such batches | no |

The timers had been 2% of the profile. We take it that they had warmed the cache for the send that followed. Two ideas were dropped on paper. Bare ACKs cannot be told from other small packets before they are decrypted, and
making the simulated viewers send fewer would change no browser.

A third less needs fewer batches than one and a half for each frame. That means sending several frames in one batch, which the gate forbids for frames that depend on each other.

MediaMTX was measured again, and the figures are in [the manual](figures-of-0.7.0.md#beside-mediamtx). On the idle Zen 3, 250 readers filled its core in both runs that completed, and it left losses unrepaired. There Holdfast took 0.32 to 0.35 of a core for 249 viewers, or 0.49 to 0.55 with batches split.
Its cap of 4 Mbit/s was too near the source's rate, we think, since both versions failed check 8 in those runs.

## The swarm's share

Simulated viewers stamp a packet when they read it, so a late thread adds to the modelled delay. With the kernel's
receive times, in a third of the lecture on a busy machine, two thirds of packets were read within 1 ms and 99% within
8 ms. Taking that wait off took 2 to 6 ms from the median delay and 2 to 9 ms from p99, in three pairs of runs.
It was not kept. All threads share one model of a relay's egress queue, which needs packets in order of time. Out of
order, a packet can leave it sooner than it would have, which is a kinder link.

## Runs that went worse

An earlier commit on an idle Zen 3 VM took 0.66 to 0.75 cores for `one-relay.json`. One thread held 1,300 viewers and not 1,400, or 700 with
video, and MediaMTX held 200 there. Since MediaMTX gained by half on Zen 5, much of the relay's gain is the processor's too.

On another VM and an earlier commit, `one-relay.json` took 0.84 and 0.85 cores, and in one of the two runs a
viewer on weak Wi-Fi froze for 686 ms at the two flips that come 0.7 s apart. On a machine with twice as many
running threads as cores, nothing here holds.

## Figures of release 0.3.0

These were measured with several versions of each capture, and before the playout budget of 240 ms, so their delays and gaps no longer describe the relay.
One thread gave itself 530 to 770 seats at a cap of 8 Mbit/s and about 1,000 at 3.2, and two threads about 1,900.

### One core

```sh
bench/overload/overload.py --seconds 60 --viewers 2100 --steady 4 4                  # each row of the table below
bench/relay/relay_cost.py                                                            # scenarios/one-relay.json
bench/relay/relay_cost.py --viewers 2000 --threads 2 --join-seconds 12 --seconds 60
```

The scripts give each relay a core of its own. Loss of 0.1% to 8%, parity, feedback, encryption and the relay's records are all on, and
the twelve checks judge the run. The machines were VMs with 8 vCPUs of AMD EPYC and Debian 12, whose speed varied by a third between
and within runs. Traffic went over loopback, where the sender also pays for delivery; no network card was measured.

A relay with the 1,000 viewers of `one-relay.json` takes 0.44 of a core and 24 kB for each viewer, and sends 5.0 Gbit/s for each core that it uses.

The package's unit gives a relay huge pages, which save about 7% of its CPU and cost about 6 MB. Outside it, set
`MIMALLOC_LARGE_OS_PAGES=1`. The other figures here are without them.

### Four threads

`relay.threads` keeps one port and one relay id. The first thread runs the relay, and all share the handshakes, encryption and system calls.
In each row more viewers asked than the relay would seat. These runs are `relay_cost.py --seconds 22 --join-seconds 9` on an otherwise idle VM
with 32 vCPUs of AMD EPYC, whose cores were slower than those above. No check failed but the one that forbids refusals.

| threads | asked | admitted | cores | busiest thread | longest freeze |
|---|---|---|---|---|---|
| 1 | 900 | 648 | 0.62 | 0.62 | 318 ms |
| 4 | 3,600 | 2,356 | 2.44 | 0.66 | 340 ms |
| 4 | 6,000 | 2,534 | 2.60 | 0.66 | 348 ms |

So four threads seat about 3.6 times what one does. The simulated viewers used at most 10 of their 20 or more cores. More threads were not
measured, and the first would soon be the limit: on a larger machine, run a relay for every four cores.

### What the network card and the spares add

Loopback takes a batch of 8 packets as one. Where the kernel must split batches, as for a card that cannot, a viewer costs about twice as
much: a core carried about 390 viewers of a 3.27 Mbit/s source, in one run on a busy VM. To measure that, put
`unshare -n sh -c 'ip link set lo up gso_max_segs 1; ...'` around `relay_cost.py --source-mbps 3.27 --max-mbps 8 --viewers 250`.

With a spare connection for each viewer and a spare parent for each relay, relays use 12% to 20% more CPU than those of version 0.2.0. That is from
two pairs of trials, side by side on a busy VM, with 300 viewers of the lecture's mix on 4 relays for 45 s.

### Under overload

Each row is one run, or the range of several. Trouble begins at 30 s, and the frame rate and delay are the medians from 40 s on. A
*neighbour* is a busy process on the relay's core.

| what happens | flags of `overload.py` | admitted | frames a second | delay | longest freeze | checks |
|---|---|---|---|---|---|---|
| three times too many ask, with the stream at its cap | `--viewers 2100 --steady 4 4` | 602 | 30.0 | 150 ms | 220 ms | all hold |
| the content gets four times heavier | `--viewers 1500 --steady 1 4 --relay-flag=--max-viewers=1500` | 773 | 29.9 | 154 ms | 201 ms | all hold |
| the same with a neighbour, and a second relay has room | `--viewers 700 --steady 1 4 --neighbours 1 --relays 2` | 700, of whom 167 move | 30.0 | 157 ms | 226 ms | all hold |
| a neighbour, three times heavier content, and no room | `--viewers 1500 --steady 1 3 --neighbours 1` | 406 to 633 | 15 to 19 | 267 to 295 ms | 261 ms | 8 fails on the frame rate |
| the lecture fills a relay at a cap of 3.2 | `--viewers 1600 --max-mbps 3.2`, or 2,000 | 985 to 1,062 | 21 to 30 | 126 to 138 ms | 377 ms | 8 failed in one run of three |

A relay that is full at a low cap has the least slack. A slide flip is about 90 kB for every viewer at once, whatever the cap, and a
joiner needs a key frame of 720 kB.

### Against MediaMTX

**The relay in this comparison is that of version 0.2.0.** That of 0.3.0 [costs more](#what-the-network-card-and-the-spares-add), and would not admit so many.

MediaMTX 1.17.1 served WebRTC readers from one core of a VM with 32 vCPUs of AMD EPYC (Zen 5), in turn with the relay, from a source of
the same 3.27 Mbit/s. Its readers lost 3% of their packets on a veth pair with no delay, and asked for resends; its rows are
means of two spans of 5 s. The relay's viewers had the links of `one-relay.json`, whose round trips of up to 140 ms are in its delay.

| server | viewers | cores | viewers a core | Gbit/s a core | memory a viewer | p99 delay |
|---|---|---|---|---|---|---|
| MediaMTX | 200 | 0.59 | 337 | 1.2 | 4.1 MB | 59 ms |
| MediaMTX | 250 | 0.74 | 340 | 1.2 | 4.1 MB | 127 ms |
| MediaMTX | 300 | 0.82 | 368 | 1.3 | 4.3 MB | 161 ms |
| MediaMTX | 350 | 0.96 | 366, leaving 5% of losses unrepaired | 1.3 | 4.3 MB | 480 ms |
| Holdfast 0.2.0 | 800 | 0.60 | 1,341 | 6.7 | 28 kB | 464 ms |
| Holdfast 0.2.0 | 1,000 | 0.80 | 1,250 | 6.2 | 25 kB | 563 ms |
| Holdfast 0.2.0 | 1,300 | 0.86 | 1,507 | 7.4 | 22 kB | 575 ms |
| Holdfast 0.2.0 | 1,400 | 1.00 | 1,401, failing check 8 | 6.7 | 20 kB | 683 ms |

That was about 5 times the bits and 4 times the viewers for a core. The relay's receivers take a batch of 8
packets from the kernel as one. A network card that cannot split batches itself would narrow the gap.
