# Where WebSocket is blocked, an outage left the player dark for five minutes

**Found by** reading the code, after a swarm whose WebSockets could not open showed the same.

**Cause.** While nothing is heard, a viewer spends only three WebTransport handshakes in five minutes, since Chromium punishes those that fail, and leaves the trying to WebSocket. Behind a proxy that refuses upgrades, nothing was left to try.

**Fix.** The page asks the join endpoint every 3 s while it is lost. An answer shows that the network works, so the next handshake is not counted as blind.

**Test.** `Carriers.AreWebTransportAgainAfterAnOutageWhereWebSocketIsBlocked`. It was not tried in a browser.
