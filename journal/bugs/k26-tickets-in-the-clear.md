# Tickets and the admin token could cross a network in the clear

**Found by** the list of promises, which found that two pages of the manual disagreed.

**How it showed.** A relay with no certificate files served the page over plain HTTP to other hosts, and the page then sent its ticket that way. `doctor` sent such a relay a pass.

**Cause.** Plain HTTP was meant for loopback, and nothing held it to that.

**Fix.** Refusing a ticket that has already crossed protects nothing, so the senders are stopped. Such a relay gives other hosts no page, unless a proxy says that it has ended TLS. `holdfast ticket` makes no `http://` link beyond loopback.
`doctor` asks such a relay only for its pins, and shows its pass over WebTransport. The relay still serves WebTransport to a page that came from another relay over HTTPS.

**Test.** `RequestRouter.GivesNoPageThatWouldSendItsTicketInTheClear`, `ConfigTest.MakesNoLinkWhoseTicketWouldTravelInTheClear` and `operations.names`.

**What stays open** (`admin-port-has-no-tls`). An admin port is off by default, and `init` puts it on loopback, so by default the token crosses no network. An operator who opens it to a network still sends the token in the clear.
TLS there needs a certificate for each encoder, which a fleet does not have, and would break every Prometheus that scrapes it today. The token only reads.

**Two more senders.** `holdfast swarm` sent its ticket to any plain address, and a page that was opened on loopback used plain HTTP and WebSocket at every relay.
The swarm now does as `doctor` does, and the page uses TLS at any relay beyond loopback. The tests are `test_swarm_shows_its_ticket_to_a_relay_with_no_certificate_over_webtransport_alone` in `operations.names`, and `web/tests/tickets.test.js`.
The cost is that neither has WebSocket at a remote relay with no certificate, and that the swarm does not learn at its start that such a relay refuses its ticket. Pins that come over plain HTTP keep out only those who listen, and not one who can forge the answer.

**Since then.** Closed: admin ports [speak TLS](../admin-tls.md).
