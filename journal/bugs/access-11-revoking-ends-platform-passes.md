# Revoking a course link ended the passes of a platform's students

**Found by** an independent test of access and the network.

**How it showed.** After the third step of a rotation, a student who had come through the learning platform was refused at the next reconnection.

**Cause.** Such passes were signed with the first signing key.

**Fix.** They are signed with a key derived from `fleet.secret`, which no rotation of ticket keys touches. A fleet on loopback may have no such secret, and a key derived from nothing would let anyone sign.
It then uses the platform's secret, or else the signing key. Signing a pass again at each `/join` was rejected, since a revocation does not wait the 10 minutes between two of those.

**Test.** `TicketVerifierTest.RevokingLinksEndsTheirPassesAndNotAPlatforms`.

**Cost.** Changing `fleet.secret`, which restarts the fleet, now ends those passes.
