# Unfinished TLS hellos took a relay to 1.3 GB

**Found by** an independent test of the operator's side.

**How it showed.** One client with no ticket left a long ClientHello unfinished on each of 8,000 connections.

**Cause.** Only the bytes of requests were charged to a budget, and not what TLS held beneath them.

**Fix.** After each step of a handshake and each read of a request, the link claims what OpenSSL holds for it. Unfinished hellos share 32 MiB. Later steps, unfinished records and
the lists kept from a handshake of over 8 KiB share 96 MiB. The oldest gives way, and its TLS state is freed at once. A handshake may take 32 KiB, and a hello that renegotiates in pieces ends its connection.

Charging the bytes that were read would not do: OpenSSL sets aside the whole hello once four bytes announce it. With one budget, cheap hellos would displace a far student's handshake within its round trip.

**Test.** `HttpServerTest.UnfinishedHellosShareABudgetAndDisplaceNobodyElse` and `TakesAHelloFarLargerThanABrowsersButNotAnySize` fail without the fix.
`ACrowdMayBeInTheMiddleOfItsHandshakes` guards honest use. Unfinished records and renegotiation have no test.

**Cost.** During such a flood, a hello whose packets come far apart may be displaced. The sizes charged are estimates for OpenSSL 3.0.
