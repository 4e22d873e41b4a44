# relays/03: the gate ignored a withdrawal that came in a Hello

**Found by** an independent test of the relays, with a client written from the protocol's page.

**How it showed.** A seated viewer lost its pictures, and said so in a repeat of its request, or in a `waits` Hello on a second connection.
The relay went on sending frames whose references had been withdrawn. The viewer rejected them, so no picture was wrong.

**Cause.** A seat heard only its own connection's Feedback, and a Hello that took it over. A Feedback on a connection that had just lost the seat was dropped too.

**Fix.** `ViewerConnections::hear_withdrawal` gives the seat any state with another count of withdrawals, from any connection. That shuts the gate, cancels the transfers and demotes the viewer.
We did not let the seat hear every Hello. Its number would then outdate a Feedback that is still on its way, and with that its arrivals and its handover.

**Test.** The three `WithdrawalAside` cases in `tests/core/relay/liar_test.cpp`. Without the fix, each relay records no withdrawal and no demotion. The fix costs nothing.
