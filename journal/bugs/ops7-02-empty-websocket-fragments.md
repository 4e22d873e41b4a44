# Empty WebSocket fragments took a relay's seats

**Found by** an independent test of the operator's side.

**How it showed.** One client with the course link and no seat sent empty continuation frames. Seats fell from 86 to 21, and joiners were refused. Pings did much the same.

**Cause.** The limits counted whole messages, and all other work of a WebSocket was taken for the cost of seats.

**Fix.** The link counts what a WebSocket makes it do: bytes read, bytes decrypted, tries at reading and control frames. Each whole message pays off what a message needs.
While over 5 KiB is unexplained, the connection takes turns with the requests, and the gauge does not see it. It is not closed, since the client would only dial again.

**Test.** `HttpServerTest.EmptyFragmentsAreNotPutDownToWebSockets` and `NorArePingsBetweenMessages` fail without the fix. `AViewerOverTlsWhoseProxyPingsStillCountsAsAWebSocket` guards honest use.

Well-formed messages did the same, which has [its own file](seatless-websockets.md).
