# The simulator

**Problem.** It has to run the production cores with real payload bytes, give one result for one seed on any number of threads, and be quick enough to tune with.
The lecture is about 150 million packets, and open-day over 20 times that. Servers of one site are 0.25 ms apart and the nearest viewers 1 ms, so threads cannot run far ahead of each other.

Figures are single runs on 32 vCPUs of AMD EPYC that were always busy with other work, unless they say otherwise. Only differences of over 20% mean much.

## Time

| option | verdict |
|---|---|
| One queue of events, one thread | not built: the lecture would take minutes and open-day hours |
| Running ahead and rolling back | not built: a core cannot be copied |
| Every node in lock step, in windows of 0.25 ms | not built: each viewer's state would be loaded for nearly every packet |
| **Servers in windows, viewers in bursts** | chosen |

A viewer's input is known one link delay ahead, and its output is not needed until one link delay later. So it runs once a round trip, and its records are out of order with other viewers'.
When an event is due, all viewers are brought to that moment first, since picking its targets needs to know who has a seat. While an event waits for a key frame, nobody runs past the earliest moment
at which it could start. Packets are ordered by time, sender and count, so the order in which threads post them does not matter.

Windows are 1 ms, and 0.25 ms while relays of one site are talking. The first such packet can be up to 0.75 ms late. That is the one inexact step, it is never early, and it spares a flat fleet three rounds in four.

## Speed

The guess was that heaps and allocation would cost most. It is memory. With stand-in cores that did nothing, a packet cost 0.45 µs among 100 viewers and 1.5 µs among 2,500. With the real cores the profile is flat: no function has over 9%.

| change | effect |
|---|---|
| A piece's bytes are shared among the viewers that it goes to | there from the start |
| Packets in cells that a thread reuses, in place of an array for each queue | 25.6 to 21.3 s, stand-in cores, one thread |
| Prefetching a viewer's packets and state when it wakes | 28.5 to 27.4 s, run side by side: within the noise. Kept, since the time in `pop()` fell by 60% |
| glibc's allocator with huge pages and larger caches | 14.0 to 10.5 s; it needs an environment variable |
| **mimalloc** | 13.1 and 14.0 s to 9.3, 9.0 and 8.9 s, for the first 35 s of the lecture on 8 threads. Huge pages added nothing |
| Sleeping on a futex between rounds, in place of yielding | 40 and 66 s against 47 and 21 s, at a load average of 100. Dropped |

A round waits for its jobs and not for its threads, which was meant to make a busy machine harmless. It does not. With two or three runnable programs for each core, a thread is often put aside in the middle of a job, and eight
threads are then no faster than one. On such a machine use `--threads 1`, and run several seeds at once.

## The commands, on inputs that nobody tuned to

One run each, at a load average of 20 to 30. Small is 10 viewers for 18 s, and large is 600 viewers for 22 s with a slide flip every 3 s, which leaves 1.8 million events.

| command | small | large | other |
|---|---|---|---|
| `sim`, one thread | 0.13 s | 5.7 s | an hour of 4 viewers: 4.1 s |
| `check` | 0.06 s | 0.10 s | that hour, with a break every second: 1.45 CPU s, and 0.59 once each gap stopped reading all earlier blocks |
| `dump` | 0.09 s | 1.28 s, and 0.51 with compiled formats and one buffer | one viewer of the large run: 0.13 s |
| `trial`, beyond `duration_s` | 0.6 s, with 4 relays and no viewers | 1.6 s, with 100 relays and 10 viewers | |
| `search`, one job | | 40 seeds in 14.6 s, and 13.8 when it keeps its memory | |

Two costs remain. Each event brings every viewer to its moment, which takes 15 ms among 100,000. And a sixth of the search is XXH3 built for SSE2: calling
libxxhash's `XXH3_64bits_dispatch` from `src/wire` took 17% less time, but would add a shared library to the shipped program. A larger cache of shared pieces gained nothing.

## The model of QUIC

Real ngtcp2 makes a run about 4 times slower, so the default is a model, and `--quic` is there to keep it honest. The first model had the handshake, the overheads and the ACKs, and no congestion window, on the
guess that 60-byte feedback could never fill one. It can. Under steady loss a browser's window sits at two packets, an outage leaves some 25 messages unanswered, and only a probe whose timer backs off opens it again.

On 90 viewers with outages of 0.3 to 1.25 s, before the cores budgeted their feedback:

| | bytes ratio | delay p50, p99, ms | join p50, ms | misses of check 5 | worst gap, ms |
|---|---|---|---|---|---|
| ngtcp2 | 1.76 | 105, 419 | 397 | 24 | 1,138 |
| the model, first try | 1.75 | 104, 418 | 388 | 43 | 8,761 |
| the model | 1.76 | 105, 414 | 388 | 38 | 2,771 |

The first try sent one probe where QUIC sends two, and set no timer when a loss shrank the window shut. What is left is on the harsh side, probably because the model's window grows only while it is in use. A test holds the model
within 5% of ngtcp2 for bytes and 10% for delay.

With `--quic`, signatures vary in length by a byte or two, which would make every run differ. Packets with long headers are therefore charged 1,200 bytes.

### A change of address

The relay challenges each packet from a new address. A model of only that matched the time until frames flow again, and was still too kind: it dropped the challenges that met a shut window.
In real runs feedback stops a second time after the stream is back, as if padded answers were queued ahead of it. The model now keeps 4, counts two for each challenge since it delivers no lone ACKs, and pads
each answer so that two fill the smallest window. Those numbers were fitted to `--quic`, not read from a browser.

Freezes are the mean of a run, and misses of check 5 the sum of all seeds. The cores changed between the two halves, so compare only within each.

| scenario | figure | first model | `--quic` | the model | `--quic` |
|---|---|---|---|---|---|
| 24 viewers at 140 ms and 8% loss, each rebinding every 3.1 s for 110 s; 10 seeds | freezes | 166 | 265 | 383 | 196 |
| | misses of check 5 | 0 | 9 | 20 | 12 |
| | from the rebind to the next frame, p50 and p99, ms | 344, 601 | 340, 614 | 341, 669 | 334, 665 |
| 88 viewers on the lecture's wireless, home and far links, rebinding in turn for 48 s; 8 seeds | freezes | 49 | 57 | 89 | 50 |
| | misses of check 5 | 0 | 2 | 2 | 3 |
| the same, sleeping for 0.2 to 3 s | freezes | 283 | 284 | 298 | 281 |
| | net gap p99.9, ms | 551 | 531 | 518 | 502 |

That comparison showed a fault of the relay's: the padded answers to its challenges filled the client's window. On the first scenario with `--quic`, over 14 seeds:

| challenges | freezes | misses of check 5 |
|---|---|---|
| one for each packet | 198 | 18 |
| 50 ms apart | 149 | 5 |
| one for each packet, with an ACK | 156 | 5 |
| 25, 50, 70 and 100 ms apart, with an ACK | 132, 121, 131, 165 | 9, 1, 0, 1 |
| **60 ms apart, with an ACK** | 128 | 2 |

The model follows. With one answer for each challenge it gave 140 freezes and no miss, but 45 against 49 on the seed of its test, so it keeps two, and gives 272 and 8.

So the model now errs on the harsh side for `rebind`, with up to twice the freezes, and is close for `sleep`. The misses are the product's: about 1 rebind in 700 on that far link is followed, half a second later, by a gap of over 500 ms.
Keeping the answers without counting them twice changed little, and without the padding the model had under a third of the real misses.

## A browser's penalty on dials

**Problem.** In Chromium, a relay's death froze the picture of 0.2.0 for 0.37 s, but for up to 2.7 s if the viewer had been through outages
before. The simulator said 0.32 s for both. Chromium delays each new WebTransport handshake by how many failed or were given up lately, and a
viewer in an outage gave up many. The rules are read from Chromium's `web_transport_throttle_context.cc` and `websocket_throttler.cc`.

| option | verdict |
|---|---|
| In the model of QUIC, and again in the swarm's connections | not built: two copies, and none under `--quic` |
| **In `Spectator`, between the viewer core and either driver** | chosen |
| Chromium's newer rule, which forgives a first failure at each address | not built: it is behind a switch, and a scenario has no addresses or subnets |
| **The older rule: every failure counts for 5 minutes** | chosen, since no version is harsher |

The raw gap in ms when the relay of 0.2.0's viewer is killed. The simulated figures are the median of 20 wired viewers:

| earlier outages | Chromium | simulated, no penalty | simulated |
|---|---|---|---|
| none | 368 | 325 | 325 |
| two of 3 s | 715 | 324 | 2,646 |
| one of 5 s | 905 | 325 | 2,646 |
| three of 5 s | 2,654 | 324 | 2,662 |
| one of 15 s | on WebSocket by then | 326 | 338 |

So the model meets the browser's worst case, where the viewer gives up and turns to WebSocket, and gets there after fewer outages. It was not
fitted to be closer: a viewer that stays within the harshest rule is safe in every version. It at once failed a scenario that the fault search had
found and 0.2.0 passed, in which a joiner is sent to relays that it cannot reach.

## Running out of memory

With 10,000 relays in 2 GB the program aborted without a word. The first guess was an exception lost on a worker thread, and the first fix was
`std::set_new_handler`, which changed nothing: Debian's mimalloc supplies `new`, and aborts without calling the handler. Its own error hook would also
end a server whose FFmpeg asks for too much and can recover. So the program has its own `new` on top of `mi_malloc`. The small lecture took 1.6 s
before and 1.5 s after.

## Against real processes

`journal/trial.md` has the comparison. Bytes agree. Median delay agrees within 10% for about 100 viewers, and **not** for the lecture, where the simulator is lower: a real relay serves its viewers one after another, and here that takes no time.
A cost for each packet would close the gap, and was left out. A scenario says nothing of CPUs, so the cost would be that of one machine, and it would decide `one-relay.json`. For delay at scale, trust `trial`.

## Where the format allowed two readings

| question | chosen |
|---|---|
| Which IP header counts against the MTU and the rate? | IPv6's, the larger |
| Does a lost packet use the link? | yes |
| Does a held break overflow the queue? | no; what it held leaves at the link's rate afterwards |
| Are `its_viewers` those seated when the partition starts? | all viewers, so the relay cannot be joined either |
| Does a viewer at another site meet the core's loss? | yes, at both sites |
| Do `bloat`'s ramps lie inside `for_s`? | yes. Over 2,000 ms of it cannot drain in time, and delays packets past its end |
| Is a drawn `at_s`, `after_key_ms` or `repeat` drawn for each target? | yes, and each target is picked at its own time, never twice in one round |
| Which encoder "made the newest frame", if both are making some? | the one that made one last, in true time; join keys do not count |
| Does a spare parent feed a relay, for `hub`? | yes. A dead or paused relay feeds none, and a standby encoder is no relay |
| Is a partition with a missing standby still a block? | no; it is skipped, so that it excuses nothing |
| Do two encoders number captures alike? | no. They see the same content at the same time, and each counts from 1, as real sources do |
| Does a stalled viewer's transport go on acknowledging? | no |

## Open-day

The aim was 5 minutes on 32 idle cores, and no idle machine was to be had; `docs/scenarios.md` has the time on a shared one, which is within the 30 minutes asked for. The first full run took 65 minutes on 8 threads at a
load average of 40 to 100, with 197 million page faults, because the allocator kept giving memory back. Keeping it, in huge pages, left 0.2 million and raised the peak from 34 to 38 GB.
