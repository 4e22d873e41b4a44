# relays/09: starting the standby froze the viewers of a relay with a small link

**Found by** an independent test of the relays.

**How it showed.** At `egress_mbps = 50`, three viewers froze for up to 890 ms while the standby fetched the spine.

**Cause.** A relay sent to its children at up to 400 Mbit/s, whatever its link, and its viewers then paid off the debt. A spare's first 8 s of the spine were sent in the same way.

**Fix.** All children together get what the seats leave of the link, and never less than their own streams need. They may have the whole link for 60 ms, and for as long as the relay is starved.
A floor under the viewers' debt would only have moved the queue into the real link.

**Test.** `Follower.LeavesTheViewersOfASmallRelayTheirPartOfItsLink`. The gap was 755 ms, and is 76 ms.

**Cost.** In that test the standby takes 3.5 s to fetch 25 s of a film.
