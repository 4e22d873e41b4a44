# Waiting for the encoder made every later WebSocket slow (view5/03)

**Found by** an independent test of the viewer's fixes, in Chromium.

**How it showed.** One listed relay was down, and a student on WebSocket waited 45 s for the encoder. A reset of its connections in the lecture then froze it for 2 to 4 s.

**Cause.** Since [K16](k16-own-certificates.md), relays name every listed relay, so the search dialed the dead one again and again. Chromium doubles the delay of a new WebSocket for each that has failed in four minutes, divided by one more than those that opened.

**Fix.** After six such dials with none opened, while some relay is heard, the viewer opens one WebSocket to that relay and closes it. That keeps the delay under 5 ms.

**Why not dial less.** The dead relay may come back as the only one with the stream, and check 6 then allows 10 s.

**Cost.** One more handshake for every six that fail, and only while a viewer has no stream.

**Test.** `Searches.ForARelayThatIsDownLeaveLaterWebSocketsQuick`.
