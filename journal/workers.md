# Threads that share nothing

## The problem

A relay's core ran on one thread. `relay.threads` gave it helpers that sealed and sent, but every piece and every confirmation still crossed to or from that thread, and it waited for a helper that was behind
([relay-cost.md](relay-cost.md)). Scaling ended near four threads, and one lost core stalled everyone.

## What was chosen

The first thread keeps every trunk, the fleet socket, admission, captions and all else that a relay has once. A further *worker* has only sections: viewers, their seats and their membership, with its own loop and
socket. With one thread the trunk calls its section as before, and a saved scenario (`reload-in-full-fleet`) gave the same records byte for byte.

The first plan spread the trunks over the workers too. Each choice below was made by reasoning, and the other side was not built.

| choice | what was set aside | why |
|---|---|---|
| All trunks are on the first thread. | a trunk on any worker, each with its own fleet port | A trunk costs about 0.4 ms a second. One fleet port keeps plans, firewalls and all the code beside the stream as they were. The price is that a stalled first thread starves the whole relay, which viewers take as a paused relay. |
| Each section copies each frame. | shared bytes, with parity for each worker | A frame is some kB, and is then sent hundreds of times. With copies, no cache needs a lock, and no count of references is shared between cores. |
| A section asks its trunk for each seat. | seats dealt in blocks, or a lock round admission | The count is exact, owed seats need no new rule, and a thread that loses its core holds nothing. It costs a join two rounds, a few ms. The door judges the newest hello again when the answer comes, and gives back a seat that is no longer wanted. |
| The trunk knows which section holds each pass. | the tab's key signed into the pass | The wire does not change. |
| A new tab stays on the thread of its handshake if that is about as empty as any. | handshakes dealt equally, and nearly every connection moved | The kernel deals handshakes only among the threads in use, so the others sleep. A connection moves only if its tab is already elsewhere, or to even the load. |
| A late section holds the common frame back. | its last answer, whatever its age | A parent leaves a whole relay out for one stale answer. So the report names no frame until the section answers, or has missed 1.35 s of questions. Then it is left out, and its members need a key. |
| Lateness is counted in unanswered questions. | the age of the last answer | After a pause of the whole process, every section would seem late. |
| Each thread has its own log, and readers merge them by time. | one log behind a lock | Trials would have measured the lock. |

Two locks remain, and neither is taken for a QUIC packet: the dispatcher's, for a new connection or a seat, and the one round each loop's queue. All WebSockets still share one thread.

A thread is half full by its *prospect* before the next wakes: its seats, and half of the tabs that wait there as spares. A seat never moves, and spares become seats all at once when another relay dies.
A viewer that asks a full thread while another has room is hung up on, and its next connection goes elsewhere.

## Figures

The host was a VM of 32 vCPUs at a load average of 30 to 55, so only pairs that ran at the same moment compare. `bench/relay/thread_scaling.py 1 6` plays `one-relay.json` on one thread and on six.

| run | one thread | six | ratio |
|---|---|---|---|
| `--asking 170 --max-mbps 9`: viewers, and cores of the busiest thread | 169, 0.174 | 1,019, 0.192 | 5.4 for an equally busy thread |
| `--asking 170 --max-mbps 14`, where admission ended both | 141, 0.144 | 887, 0.201 | 6.3 seated, and 4.5 for an equally busy thread |
| `--asking 200 --share 0.12`: seated, and freezes | 87, 9 | 729, 47 | 8.4 |
| `--asking 220 --share 0.12` | 88, 4 | 805, 714 | 9.1 |
| the same, once a waking thread began with the first one's figure | 78, 2 | 730, 134 | 9.4 |
| the same, once a tab moved only with no connection left and only to a thread with room; the costs of a seat had been fitted again too | 134, 8 | 697, 9 | 5.2 |

In the first row all threads together took 1.03 and 1.06 ms for a viewer-second, and there were 0 and 1 freezes. Both relays refused a few for a moment, as the host's load rose.
`--share` stops the process for the rest of every 10 ms. That by itself breaks checks of timing on one thread too, and costs the small relay more, so its ratio may flatter. No run filled six whole cores: the simulated viewers would need twenty.

A relay of one thread costs what it did: 0.993, 0.995 and 0.989 of the build before, by `side_by_side.py` with 250 viewers.

`three-hosts.json` at a fifth of its size, 600 viewers on three relays of two threads, was tried twice. All twelve checks held once, with a worst gap of 237 ms. In the other run 23 of the dead relay's viewers were
members again too late for check 4, which was not traced. The simulated viewers ran late for over 5 s in each, so neither shows that nobody freezes. In `sim`, up to the relay's return, all checks hold with a worst gap of 105 ms, against 95 with one thread.

Eleven saved scenarios broke the same rules with three threads as with one, on three fresh seeds each. Of 200 seeds of `search --lectures --no-tree`, 13 failed, and none for safety. Each of those fails with one thread too.

A trial of 65 viewers on two relays of six threads, with both carriers, reloads, new ports and kills, gave no report under ThreadSanitizer. Only `holdfast-relay` was built with `-fsanitize=thread`.

## What went wrong

- A section that had been sent nothing for 4 s began afresh as if its session had ended, and numbered its views from zero within the same session. The checker found it.
- A viewer that was told to dial again went to another thread while a second connection stayed with the first. That is the likely cause of one overloaded trial's break of check 1, in which the end of one seat seemed to void the other's
  confirmations; its records were not kept. A tab now moves only when it has no connection left.
- The trunk first wrote to the other sections after serving its own, so they would have waited for its whole round.
- A thread that woke late began with the figure of the relay's rehearsal, though the first thread had since found the host far slower. It now begins with the first thread's.
