# A watcher whose messages came in pieces waited behind page loads

**Found by** an independent test of the fix of [ops7/02](ops7-02-empty-websocket-fragments.md), which had caused it.

**How it showed.** Chromium watched over WebSocket through a proxy that passed each message on in several TLS records. While 300 downloads ran, it fell from 30 frames a second to between 10 and 16.

**Cause.** A message paid for only two pieces. The rest piled up as unexplained work, until the connection took turns with the requests.

**Fix.** A message pays for seven pieces, which is a player's feedback cut every 16 bytes.

**Test.** `HttpServerTest.SoDoesOneWhoseProxyPassesEachMessageOnInPieces` fails without the fix.

**Cost.** A client that has a seat may cause four times as much idle reading for each message before it must take turns. A proxy that cuts messages finer still would meet the bug again.
