# A storm of page loads cost a relay a third of its seats

**Found by** an independent test of the relays.

**How it showed.** While 500 students fetched the page in 10 s, the relay behind `fleet.url` said "full" at 50 to 60 of its 86 seats.

**Cause.** The gauge divided the time of TLS handshakes by the work expected of the seats.

**Fix.** That of [relays/01](relays-01-http-client-degrades-watchers.md): only the work of WebSockets counts against seats.

**Test.** The tests named there. In the same storm none of 75 is refused.

The gauge still counts the time that the viewers' thread waits for a core. So on a host with no core to spare, a storm lowers the CPU's seats for as long as it really takes that time.
