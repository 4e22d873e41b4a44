# seat3/02: a reset WebSocket still cost a key if the spares' went first

**Found by** an independent test of the fix of field/50, in Chromium, with three relays behind a proxy.

**How it showed.** The proxy reset the spares' sockets, and 30 ms later the seat's. The player took a seat at another relay, was demoted at its counter and was sent a key: 4 extra keys in 12 rounds. No picture froze.

**Cause.** The viewer dialed its counter again only if another link answered at the moment of the reset. Otherwise the search dialed any relay and ended at the first seat, and the search for spares reached the counter only by luck.

**Fix.** The viewer remembers that its way to the counter was reset, and dials it as soon as any relay answers. Nothing else was tried.

**Test.** `Carriers.CostNoKeyWhenTheSparesAreResetJustBeforeTheSeat`: 6 keys in six rounds before, and 1 now. In Chromium, two runs of nine resets each cost no key.

**Cost.** At most one more dial for each reset. [It is repeated](core4-05-reset-that-lasts.md) if it fails.
