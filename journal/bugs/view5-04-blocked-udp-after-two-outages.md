# After two outages, blocked UDP freezes the picture for 1.3 s (view5/04)

**Found by** an independent test of the viewer's fixes, in Chromium.

**Cause.** The fix of [K30](k30-silent-links.md) allows six blind tries by WebSocket in four minutes, since Chromium delays later ones for each that fails. Two breaks of 1 s spend them, and the viewer then waits 1.4 s, as 0.4.0 always did.

**Still open** (`silent-links`), for lack of time. One WebSocket that opens after each break would restore the tries. It would also cost a handshake for each viewer when a building's Wi-Fi returns, which `OwnOutage.Of1300MillisecondsCostsACrowdNoHandshakeAndNoKey` forbids. It was not tried.

**Test.** `Carriers.ChangeWithin500MillisecondsWhenUdpStopsAfterTwoOutages`, which is expected to fail.
