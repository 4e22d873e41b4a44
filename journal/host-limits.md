# The limits of a host

## The problem

Situations from other streamers' reports were tried on 0.7.0. Most of the faults were silent.

| situation | 0.7.0 | now |
|---|---|---|
| sends a megabyte, 10 s after the firewall refused a few | 909, from 91 | 94, from 90 |
| UDP buffers capped at 208 KiB | 7% of the bytes lost, and no word | 5.5% lost; the log, `doctor` and the status name the setting |
| sends dropped by the card's queue, and counted | 0 of 1,119 | 2,609 of 2,767, sampled each second |
| log lines from one refused device, in 8 s | one for each call | 35, for 2,839 calls |
| more calls than threads | the ingest aborts | they are refused |
| 284 kB read over 85 s | cut at 65 s | whole, and a reader that had stopped is dropped |

The machine was shared, and each figure is one run over loopback. No real cgroup was used: the tests show a process a cgroup's files, and set `RLIMIT_NPROC`.

## One count for every limit

Each place that drops or refuses calls `note_reached()`. One thread of each server looks at the counts every second. A limit that was reached in 5 of the last 60 seconds is a *strain*, and so is a single refused thread, file or call.
The log, a metric, the heartbeat and the report to control all read that one verdict, so the ingest and the agent, which have no metrics of their own, are seen too.
A process that was paused overflows its buffers once, and stays green. A page turn every 4 s does not.

A strain makes `holdfast status` exit 1, which holds up an upgrade. Refused batches and a flooded log are only amber, since one device with an old key must not do that.

## Drops in the card's queue

| option | for | against |
|---|---|---|
| `IP_RECVERR` | It is exact for one socket. | Each viewer who leaves causes an ICMP error, which fails a send to another and takes receive buffer. `sendmmsg` loses the error of any message but its first. |
| **the namespace's `SndbufErrors`** | It costs nothing for each packet, and covers libsrt's sockets. | It counts a batch once, and other programs' drops too. Those share the queue. |

The first was reasoned about, and not built.

The count then blamed a relay for the drops of a leader on its host, whose link was full (`operations.thin_links`). So the status leaves this strain out while it names the leader's link. The relay's log and metrics still have it.
That also holds back, for that time, the verdict on a relay elsewhere.

## Batches

A refusal has many causes, and the error does not tell them apart. After 16 refused batches in a row, 1,024 packets go alone, and then one batch is tried. A card that refuses all costs one failed call in a thousand.
Giving up for good after 64 would still have turned a long fault into a lasting one.

## Slow readers

There were four ways to cut a download that still moved: 60 s for the whole answer, the 10 s for the next request running while the kernel still held the answer, the closing of the oldest connection at the cap, and libcurl's one deadline for a call between servers.
Progress is now what the peer has acknowledged. Time in which the kernel holds nothing is the server's own, spent on its limit for downloads.

Protecting downloads lets slow readers fill a port, which closing the oldest did not. So at the cap one that has stood for 30 s gives way, and so does a host with over a sixteenth of the connections. Many hosts that each trickle can still fill it, and that is a strain.
A reader so slow that its kernel opens no window for 60 s looks stopped.

## Threads

Catching the error was not enough: a call that got one thread of its eight would be taken and go nowhere. So the ingest counts each call in full against its room, and still guards every start.
Callers with no key took a thread each, and so could take the calls' room. One thread now hears all of them.

## The log

A budget at each noisy line would miss the next such line. So `log_event` has three: for one text, for refusals, and for any event. A new line needs no thought.

## Room

`measure_room()` replaces three answers: the machine's cores, the affinity, and a quota that only the relay read. An agent under a quota of two cores used to offer a lecture for every two of its machine's.
A leader counts as 900 MB, from a measured peak of 740, and a viewer as 200 kB, from 60.

## What is next

- Room is measured at the start. A quota that is changed later is not followed.
- An encoder that is refused a thread for its codec still ends, and its standby takes over.
- Firefox's library dropped its queue of 10 datagrams in June 2026 (neqo, pull 3761). Debian's Firefox is 153, and no later one could be tried, so it still gets short batches.
