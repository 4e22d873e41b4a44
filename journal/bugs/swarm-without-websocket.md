# A swarm's viewers gave up on relays that have no certificate

**Found by** the second checker's `empty-voters` in network namespaces. Two viewers had neither a picture nor a refusal for the last 20 s, while over half of the seats were free.

**Cause.** Since [tickets no longer travel in the clear](k26-tickets-in-the-clear.md), the swarm opens no WebSocket to such a relay beyond loopback. Its viewers were not told.
A player that has WebSocket leaves the search to it after three unanswered WebTransport handshakes, for 5 minutes. Here each of those dials failed at once.

**Fix.** If no relay can be shown the ticket over WebSocket, the swarm's viewers know that they have none, and go on with WebTransport.

**Test.** `test_swarm_shows_its_ticket_to_a_relay_with_no_certificate_over_webtransport_alone` in `operations.names` now kills the relay, and waits for a fourth handshake. Before, none came.

**What it leaves.** A real player whose network lets UDP through and blocks WebSocket would wait in the same way. That was not tried.
