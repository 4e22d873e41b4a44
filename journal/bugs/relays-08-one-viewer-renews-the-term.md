# relays/08: one viewer made the leader start new runs without end

**Found by** an independent test of the relays.

**How it showed.** A seated viewer always sent a `least_term` one above the leader's. The leader took a new term every 9 s, which fails check 6.

**Cause.** The relay passed on any claim that was under a day ahead of the clock. The encoder cannot tell a true claim from a false one.

**Fix.** `Seat::claim_term` ignores a claim that the viewer's own state contradicts: one that has never withdrawn has shown no later run than that of the picture which it holds.
Any other claim is passed on until the leader has met it, and that seat's next one is then ignored for a minute. An honest viewer learns of a later run from another relay, and comes back to a new seat.

**Test.** The two `TermLiar` cases in `tests/core/relay/liar_test.cpp`, which saw several new terms in 20 s.

**What no relay can do.** A client that lies consistently, and takes a new seat each time, looks just like a class that comes over from the other side of a split. The leader's own back-off bounds that.
