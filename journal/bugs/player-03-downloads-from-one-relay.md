# A page whose relay died as it loaded never played

**Found by** an independent test of the player. Another found that a download could stall for good (`client1/12`).

**How it showed.** A browser with no AV1 asked only the dead relay for dav1d, and blamed a proxy and the servers in turn. One with no Opus decoder got half of libopus, and stayed silent.

**Cause.** The Worker learnt of other relays only after it had loaded, and could itself be started only from the page's relay. The page went back to that relay after each good answer from another. Only the wait for a download's headers had a limit.

**Fix.** The Worker loads once it has its invitation. After a failure the page fetches the Worker's script from any relay, and starts it from a blob. It stays with the join endpoint that answered. A download moves on after 4 s with no bytes, or 30 s at the last relay.

**Test.** `web/tests/download.test.js`: the page's relay dies at each of three files, and a download stalls half-way. All four fail without the fix.

**Two tests changed,** since the page now gets round what they block. The stalled download stalls at both addresses, so it still needs a new Worker. The proxy that blocks a file now stands before every relay that the page knows.
