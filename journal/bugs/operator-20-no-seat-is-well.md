# operator/20: a fleet that could seat nobody was well

**Found by** an independent test of the operator's tools.

**How it showed.** With `egress_mbps = 10`, `status` printed `capacity good 0 free seats` and exited 0.

**Cause.** Free seats were compared with the audience, and 0 is not less than 0.

**Fix.** Capacity is red when every relay runs and none has a seat, and the card names the limit. `HoldfastNoSeats` warns of it. `doctor` fails a file that gives no seat, with or without a class size.

**Test.** `DiagnosisTest.AFleetWithNoSeatIsNotWell`, a case in `alerts_test.yml`, and `operations.doctor`.
