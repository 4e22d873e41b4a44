# access/12: a relay on the encoder's host was named to others as 127.0.0.1

**Found by** an independent test of names and addresses.

**How it showed.** Other relays dialled themselves for a spare parent, and had none.

**Cause.** A parent names a relay by the address that it sees it at.

**Fix.** `ParentLink` reads a loopback address from a server on another host as that server's own host, in every Referral and Beacon. Only the receiver knows by which address that host is reached.

**Test.** The two `DistantParent` cases in `tests/core/fleet/parent_link_test.cpp`, which got 127.0.0.1. It costs nothing.
