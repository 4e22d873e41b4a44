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
