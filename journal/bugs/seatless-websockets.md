# WebSockets with no seat took a relay's seats with well-formed messages

**Found by** reading the fix of [ops7/02](ops7-02-empty-websocket-fragments.md), and then shown on a real relay. An independent test found it too, with 30 watchers: their frame rate was lowered, and ten joiners were refused.

**How it showed.** One holder of the course link opened 300 WebSockets, and sent 400 waiting Hellos a second on each, which is within the limit.
The CPU's seats fell from 293 to 22, and in another run the page took 49 s to load. 2,000 connections at 13 a second, which a player sends its counter, cut them from 366 to 71.

**Cause.** All work for a WebSocket that its messages explained went ahead of everything else, and was taken for the cost of seats.

**Fix.** A WebSocket has that standing only while the relay streams to it, and for up to 2 s after. All others take turns within a quarter of the HTTP thread, which also bounds what they hand to the relay's own thread.
The page then loaded in 2 ms under the same flood.

**What failed.** A fifth of the thread with a burst of 20 ms. When 172 spares each asked 40 times a second, as they do for a moment in a failover, an answer took 46 ms and not 1.
They may now spend a second's share at once. An answer takes 1 ms again, also with 430 connections at 13 a second.

**Test.** `operations.waiting` fails without the fix. `HttpServerTest.ButNotOnceItIsOnlyAnswered` covers the lapse.
Trials of 75 WebSocket viewers, with one relay paused and one killed, had the same gaps, joins and failovers before and after.

**Cost.** During such a flood, an honest spare or joiner on WebSocket waits its turn too: up to 0.3 s for an answer beside 300 flooders, where it was 30 ms, and longer beside more.

**What was then still open.** The relay's own thread still answers those Hellos, and the gauge sees that. With five viewers, the flood left 144 to 172 of the CPU's 213 to 308 seats, which is still over the 86 of the default link.
WebTransport sessions with no seat have no bound at all: 200 of them, at up to 400 Hellos a second each, took an empty relay from 86 seats to about 30. At 10 a second they did not.
`Waiters.OnWebTransportLeaveARelayItsSeats` shows it. No cure was built. A lower limit for each connection would only call for more connections. A shared one must drop packets before they are decrypted,
on the path that carries every watcher's confirmations, and would drop honest spares' requests with them. The flood needs a ticket, and a course link can take every free seat anyway (`four-seats-for-a-device`).

**Later.** A shared limit need not drop packets: it can hang up. A connection with no seat keeps a player's pace for itself, and all of them share what goes beyond. One that finds both spent is closed, so an honest spare never is.
The gauge also counts answers to the seatless as the door's work, as it does handshakes, and no longer takes them for a slow host. `BadViewer.ThatSpreadsAFloodOverConnectionsWithNoSeatIsCutOff` has the first.
Thousands of connections that each keep to a player's pace still cost what such a crowd would, and nothing tells the two apart.

**Still open** (`seatless-flood`). Each new connection has a fresh burst, so a flood that dials again goes on, at the price of a handshake for 150 messages. With 200 connections it cost under a quarter of the seats in ten runs of ten, but nothing bounds it.
