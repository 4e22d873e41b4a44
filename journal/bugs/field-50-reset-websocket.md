# field/50: a reset WebSocket cost a key frame

**Found by** an independent test in Chromium, behind a proxy that resets each WebSocket.

**How it showed.** Three resets cost three keys. A connection that was dropped in silence cost none.

**Cause.** A relay forgot a viewer whose connection closed, and with it that the viewer had earned membership. A viewer with spares did not go back at once either, so it moved its membership to a spare.

**Fix.** The relay frees the seat, but goes on counting the viewer, as it does for one that another relay feeds. A viewer that still has other connections dials its counter again at once.

**Test.** `ResetWebSockets.CostNoKey`, with one relay and with three: 4 and 2 keys before, and 1 now. It has not been repeated in a browser.

**Cost.** A member whose WebSocket closes with no goodbye counts until it trails, like one that falls silent.
