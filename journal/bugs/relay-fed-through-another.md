# A relay that was fed through another was shown as down, and its viewers were left out

**Found by** an independent test of the operator's tools, as a lead.

**Cause.** Heartbeats go straight to the encoder, which such a relay cannot reach.

**Fix.** When the tree has counted more relays than are heard for 5 s, the card says so, and the leader takes its totals of viewers from the tree.

**Test.** `DiagnosisTest.ARelayThatIsFedThroughAnotherIsSaidToServeAndItsViewersCount`.

**Limits.** The tree carries only sums. So that relay's row still says "down", and its freezes, refusals and free seats are not counted.
It is open as `fed-relay-shown-down`, with the test `DiagnosisTest.ARelayThatIsFedThroughAnotherIsNotCalledDown`. The cure is for relays to pass heartbeats on, which changes the protocol.
