# A relay that got no frames passed `status`

**Found by** an independent test of the operator's tools.

**How it showed.** Behind a path that dropped large packets, a relay lost all its viewers. `status` exited 0 in a third of its runs, and the area was never red for the 30 s that the alert needs.

**Cause.** The verdict rested on signs that start afresh with each change of parent, and each cut was a fault that was over.

**Fix.** Heartbeats carry the relay's `DeliveryShare`. A relay with under half the share of the best one is `underfed`, and if none gets a tenth, the encoder is blamed.
Three cuts in a minute are not over (`Recurrence`). `status` now passed in 0 of 40 runs, and the area stayed red.
`/readyz` is unchanged: a relay alone cannot tell its own fault from a slow leader's, and all would leave a load balancer together.

**Test.** `DiagnosisTest.ARelayThatGetsFewFramesIsAFaultForAsLongAsThatLasts`, `FramesThatReachNoRelayAreTheEncodersFault` and `ARelayThatIsCutOffAgainAndAgainIsNotWellInBetween`.

**Cost.** One byte of the heartbeat, which was at its limit of 240. So a relay's address is shown up to 63 bytes, and not 64.
