# One HTTP client dropped every watcher to 7.5 frames a second

**Found by** an independent test of the relays.

**How it showed.** One connection asked for `HEAD /` about 100,000 times a second. The relay's seats fell from over 300 to 26, it refused newcomers, and it lowered the frame rate of 60 students whose own thread was nearly idle.

**Cause.** The CPU gauge took all of the HTTP thread's time for the cost of seats. Nothing limited requests, or the bytes of downloads.

**Fix.** `ThreadShare` times each handler on that thread, and puts it down to a WebSocket or to everything else. Only the first goes to the gauge.
Everything else takes turns, one read, write or step of a handshake at a time. New connections get 40% of the time that WebSockets leave, and requests 25%.
Files also take turns on the link, and get half of what the stream leaves of `relay.egress_mbps`, and at least 5% of it. This replaces the timing of the key and of handshakes that spaced accepts, which a client could pass by holding its hello back.

**Test.** `HttpServerTest.AFloodOfRequestsLeavesMostOfTheThreadFreeAndIsNotPutDownToWebSockets`, `PutsTheWorkOfAWebSocketDownToIt` and `SendsAFileWholeAndNoFasterThanItMay`.
Under the same client the students now keep 30 frames a second, and the seats stay over 300.

**What failed.** At first the pacer slept only as long as it was in debt. Waking cost more than a step and was charged too, so a handshake took 33 ms. It now sleeps for at least 4 ms.
One share of a third for handshakes and requests together served 28 page loads a second where 0.4.0 served 41, on a crowded machine. The old "third" had missed part of each handshake, and was really 39%.

**Cost.** A relay with 60 WebSocket viewers uses about 13% more CPU (2.3 and 2.5 s against 2.0 and 2.2 s in two trials of 25 s), for timing each handler and for more system calls.
A storm gets 51 page loads a second, against 40. A client that floods delays other students' page loads, since all take turns. Turns are by connection, so one with thousands of connections gets most of them.
