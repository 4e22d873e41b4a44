# A standby said that nobody led

**Found by** an independent test of the operator's tools.

**How it showed.** A cut between the two encoders alone made the standby page the operator, while the class watched.

**Cause.** Only the other encoder's own heartbeats showed that it leads.

**Fix.** Relays that are counted, and not by this encoder, show it too.

**Test.** `PairTest.AStandbyThatIsCutOffFromTheLeaderAloneKnowsOfItThroughTheRelays`.

**Cost.** None.
