# K16: a viewer was stuck among restarted relays that make their own certificates

**Found by** tracing the fault search's stuck viewers. A scenario can now set `own_certificates`, which `search --wide` draws.

**How it showed.** Every relay that a viewer knew had restarted behind a cut, and named no other. A saved case left a viewer stuck for 14 s.

**Cause.** A relay named those that its file lists only if they had certificate files, since it cannot know another's pins.

**The wrong guess** was that a cure needs pins that outlast a restart. WebSocket needs no pins, and a relay gives its own with the first notice.

**Fix.** A relay names every listed relay that has an `advertise`, with its pins if it has heard them. A viewer keeps the pins that it knows, and dials a relay whose pins it lacks by WebSocket.

**Limit.** Beyond loopback, such a relay's WebSocket needs the TLS proxy that also serves its page. A relay that the file does not list with an address can still not be named.

**Test.** `OwnCertificates.LeaveNoJoinerStuckWhoKnowsOnlyRestartedRelays`. The saved case had a stuck viewer on two of four seeds, and now on none. It was not run on real processes.
