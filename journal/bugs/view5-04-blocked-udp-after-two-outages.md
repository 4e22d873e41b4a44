# After two outages, blocked UDP freezes the picture for 1.3 s (view5/04)

**Found by** an independent test of the viewer's fixes, in Chromium.

**Cause.** Chromium delays a WebSocket for each that has failed in four minutes, so the fix of [K30](k30-silent-links.md) allowed only six blind tries in that time. Two breaks of 1 s spent them, and the viewer then waited 1.4 s, as 0.4.0 always did.

**Fix.** It allows ten sockets. When fewer than seven are left, each silence gets only its first, which is the one that blocked UDP needs. When all are spent, the viewer opens one WebSocket to its feeder, 2 to 4 s after the last, and closes it. Chromium then forgives half.

**Cost.** One handshake for every five breaks of a student's link within four minutes. After the first break, a viewer whose relays all restart has one early try, not four.

**Test.** `AfterOutages.CarriersChangeWithin500MillisecondsWhenUdpStops`, for 2 to 20 breaks. It was not tried in a browser.
