# Handshakes and pages on threads of their own

**Problem.** One thread did a relay's TLS handshakes, page downloads and live WebSockets. To protect those who watched, handshakes were rationed to 40% of it and requests to 25%.
So a relay served about 200 pages a second with most of its cores idle, and of 10,000 students who opened the link together 70% failed. Players that gave up and dialed again [fed the jam](bugs/ops9-04-crowd-on-tcp.md).

**Choice.** Up to four *doors* do handshakes, requests and files. They are not rationed. They run five steps nicer than the rest, so the kernel gives them any idle core, and a quarter of one that a streaming thread wants.
Once a request for a WebSocket is granted, its socket and TLS state move to the one thread that streams.

| option | why not |
|---|---|
| Larger rations | The ceiling is one core, which the WebSockets need. |
| `SCHED_IDLE`, or a niceness of 19 | A relay that is full could not send students elsewhere. A door that is starved while it holds a lock would also hold up the streaming threads. Reasoned, and not built. |
| A listening socket for each door | The budgets of unfinished input are divided among the doors, so the doors must get equal shares. One acceptor deals connections out in turn. |
| Handlers that run side by side | They take microseconds. One lock keeps every handler as simple as it was. |
| Deleting the rations altogether | A ticket holder can still flood a WebSocket with pings or empty fragments, and thousands of spares wait on that thread. Those two lanes stay. |

The doors share one limit on downloads. A door runs up to 64 download steps for each connection that it takes. With one step a round, a busy door would take visitors twenty times faster than it finished their pages.

**Figures.** `bench/endpoint/http_cost.py --crowd 3000`, one run of each at the same time, on 32 cores with a load average of 55 from other work. A page is 130 kB, and the link is set to 10 Gbit/s.

| | median wait | longest wait | pages for a second of CPU |
|---|---|---|---|
| one rationed thread | 18.6 s | 19.0 s | 460 |
| doors | 6.0 s | 7.9 s | 571 |

With a lighter client in C++, 3,000 waited at most 2.9, 3.8 and 4.2 s in three runs. In the first, Chromium watched by WebSocket at that relay, and had no freeze. Of 10,000 none failed, and the last waited 15 s.

**Not reached.** The aims were 10 s for 10,000, and 800 pages a second from one core. The doors got little more than one core of the busy machine, so the first needs a quiet one to judge.
Over 40% of the samples of that run were in libcrypto, most likely in the handshakes, so the second needs work there. On a link of 1 Gbit/s the limit on downloads allows 480 pages a second, whatever the threads do.

`crowd-on-tcp` stays open for hosts with no idle core. Its test needs seconds of signatures within 2.5 s, and on the busy machine it passed in some runs and not in others.

## Cheaper pages and handshakes

These are for a second of CPU, side by side on a Xeon of 2.8 GHz with a load average of 50 to 80, by `http_cost.py --crowd` and `handshake_bench`.

| each added to the last | pages, before | after |
|---|---|---|
| one ticket, no session cache, no search for a chain | 586 | 610 |
| a head and its file's start in one write, and steps of 16 KiB | 676, 641, 535 | 716, 727, 627 |
| AES-128 before AES-256 | the same | 722, 775, 634 |

| QUIC sessions, with a chain of four | GnuTLS signs | OpenSSL signs |
|---|---|---|
| RSA-2048 | 322 | 739 |
| P-256 | 1,340, 1,260, 1,405 | 1,165, 1,107, 1,257 |

We had expected OpenSSL to win with P-256 too. But the curve's multiplication is under a quarter of its call, so it signs only with RSA.
**The aim of 2,000 is missed.** The signature is 17% of a session, the key exchange 14% and hashing 12%, and the rest is spread thin.

With the client in C++, a chain of four and the relay on four shared cores, 3,000 pages in 2 s waited at most 0.09 s, at 880 for a second of CPU. Of 10,000 none failed, but the last waited 15 s, and the relay used under one core.
We did not find whether the clients, the machine's other work or the relay itself held it there. With the slower Python client, 4,411 of 10,000 failed. That was not traced: the likely cause is the limit of 1,500 unfinished handshakes.

## A crowd of players

`bench/overload/crowd.py` sends a class to one relay of four threads, in a fleet of six, with small frames and no page loads.

| who come in 2 s | slowest first picture | freezes of the 30 who were watching | the swarm's worst lateness |
|---|---|---|---|
| 1,000 | 0.32 s | 0 | 25 ms |
| 3,000 | 3.4 s | 6 | 355 ms |

Two earlier runs of 3,000, in which the swarm got under four cores, never settled, and one ended with no report.
On TCP, 1,000 players at a relay with 75 seats all had an answer within 1.5 s, after 1,029 dials. In 0.5.0 they dialed 5,400 times, and over 70 had none after 21 s.
A first dial now keeps its place for a minute, where it was given up after 10 s. The dials that stand in for it are withdrawn when it opens, and so cost no handshake.

WebSockets are dealt among as many threads as the relay has workers. What that gains was not measured.

## On a faster processor

The same door on an AMD EPYC, with a load average of about 40 from other work: `handshake_bench` opened 3,373 and 3,083 sessions for a second of CPU.
With the Python client, 10,000 loaded the page with no failure, in 4.1 s at most, at 1,060 pages for a second of CPU. The relay's four doors shared 24 cores with the clients. So those three aims hold there, by the hardware alone.

The crowd of 3,000 players could not be judged. At a load average of 290 the swarm ran 4.8 s late, and then ran out of its 20,000 file descriptors.

## A busy door, and a full one

`bench/relay/door.py` sends a crowd to one relay while others watch, and each newcomer loads the page too. With one core for everything, 600 watching and 600 joins a second, a study of 0.7.0 had seen gaps of 2.9 s. We could not repeat that.

| doors' niceness, two seeds on a busy machine | watchers' worst gap, ms | last page, s | connections of 1,800 viewers |
|---|---|---|---|
| **5** | 158, 154 | 0.7, 0.7 | 3,448, 3,544 |
| 10 | 258, 172 | 1.0, 0.8 | 2,369, 2,074 |

So the niceness stayed. Most of the extra connections are races. A browser tells a page nothing of a handshake until it is over, so a relay cannot say over QUIC that it is busy. It says so in `/join`, when handshakes have waited for 20 ms
or a thread is nine tenths busy. The player then gives its first handshake a second. Simulated viewers do not ask `/join` for themselves, so **what that gains has not been measured.**

The port took 8,192 connections on any host, and WebSockets could have them all. It now takes seven eighths of the process's files, as far as memory allows, and keeps a sixteenth of those for pages. With a hard limit of 20,000 files
it held 16,410 WebSockets, refused the rest, and served ten pages of ten. No higher limit was to be had. One thread still keeps at most 8,192 connections with no seat for one lecture.

Pages asked their relay every 6 s whether the lecture was recorded. Each Notice now says so. A page still asks while it has no seat, or is fed by an older relay.

### On an idle machine

`door.py` ran on seeds 1 to 3 at 74f3eda7, in [these runs](relay-fixed-costs.md#on-an-idle-machine). Three threads on four cores had 2,000 viewers to seat, and then 1,000 newcomers came each second for 2 s.

| seed | watchers' freezes | worst gap, ms | last page, s | admitted of 4,000 | also failed |
|---|---|---|---|---|---|
| 1 | 0 | 184 | 0.22 | 2,221 | |
| 2, while the VM waited for its host | 27 | 654 | 1.41 | 1,446 | `recovery.gap`, `no_hiding.delay` |
| 3 | 0 | 97 | 0.14 | 2,252 | `join.late`, once |

So the pages and handshakes were served, but **1,000 whole joins a second are not shown:** admission had no seats for about as many as came in the crowd, and those were sent no key.
