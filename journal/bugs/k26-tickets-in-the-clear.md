# Tickets and the admin token could cross a network in the clear

**Found by** the list of promises, which found that two pages of the manual disagreed.

**How it showed.** A relay with no certificate files served the page over plain HTTP to other hosts, and the page then sent its ticket that way. `doctor` sent such a relay a pass.

**Cause.** Plain HTTP was meant for loopback, and nothing held it to that.

**Fix.** Refusing a ticket that has already crossed protects nothing, so the senders are stopped. Such a relay gives other hosts no page, unless a proxy says that it has ended TLS. `holdfast ticket` makes no `http://` link beyond loopback.
`doctor` asks such a relay only for its pins, and shows its pass over WebTransport. The relay still serves WebTransport to a page that came from another relay over HTTPS.

**Test.** `RequestRouter.GivesNoPageThatWouldSendItsTicketInTheClear`, `ConfigTest.MakesNoLinkWhoseTicketWouldTravelInTheClear` and `operations.names`.

**What stays open** (`admin-port-has-no-tls`). An admin port is off by default, and `init` puts it on loopback, so by default the token crosses no network. An operator who opens it to a network still sends the token in the clear.
TLS there needs a certificate for each encoder, which a fleet does not have, and would break every Prometheus that scrapes it today. The token only reads.
`holdfast swarm` sends the ticket that it is given to the plain addresses that it is given, and a page that was opened on loopback may try a plain WebSocket at a relay that has no certificate.
